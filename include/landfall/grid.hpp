#pragma once

#include <array>
#include <initializer_list>
#include <memory>
#include <span>

#include "landfall/team.hpp"

namespace landfall {

inline constexpr int kMaxDimensions = 4;

/// A number for each dimension of a grid, as in `{ny, nx}`. The last dimension runs fastest.
class Indices {
 public:
  constexpr Indices() = default;
  template <std::integral... I>
  // NOLINTNEXTLINE(google-explicit-constructor): a plain number or list stands for it.
  constexpr Indices(I... values)
      : values_{static_cast<std::int64_t>(values)...}, size_(sizeof...(I)) {}
  explicit Indices(std::span<const std::int64_t> values) {
    for (const std::int64_t value : values) push_back(value);
  }

  constexpr int size() const { return size_; }
  constexpr bool empty() const { return size_ == 0; }
  constexpr std::int64_t operator[](int dimension) const { return values_[dimension]; }
  constexpr std::int64_t& operator[](int dimension) { return values_[dimension]; }
  constexpr const std::int64_t* begin() const { return values_.data(); }
  constexpr const std::int64_t* end() const { return values_.data() + size_; }
  constexpr void push_back(std::int64_t value) {
    if (size_ == kMaxDimensions)
      throw Error(Code::invalid_argument, "a grid has at most 4 dimensions");
    values_[size_++] = value;
  }
  bool operator==(const Indices&) const = default;

 private:
  std::array<std::int64_t, kMaxDimensions> values_ = {};
  int size_ = 0;
};

/// The cells of a grid from `first`, which counts from 0, up to but without `first + count`.
struct GridBox {
  Indices first = {};
  Indices count = {};

  constexpr std::int64_t cells() const {
    std::int64_t product = count.empty() ? 0 : 1;
    for (const std::int64_t each : count) product *= each;
    return product;
  }
  bool operator==(const GridBox&) const = default;
};

/// A global shape, and the box of it that each rank of a team holds. Boxes do not overlap. They may
/// be empty, and need not cover the shape. Copies are cheap.
class LANDFALL_API Decomposition {
 public:
  /// Collective. Each member gives its own box, or `{}` for none. If shapes differ or boxes
  /// overlap, all get Code::mismatch.
  Decomposition(const Team& team, const Indices& shape, const GridBox& box);

  /// Not collective. Cuts each dimension into as many parts as `parts` says, whose product is the
  /// team's size. The first parts take the remainder, and ranks run fastest along the last
  /// dimension. Where `parts` has 0, or is empty, it chooses so that the cuts are smallest.
  static Decomposition even(const Team& team, const Indices& shape, const Indices& parts = {});

  const Team& team() const noexcept { return team_; }
  const Indices& shape() const noexcept { return shape_; }
  /// By team rank. An empty box has 0 for every `first` and `count`.
  std::span<const GridBox> boxes() const noexcept { return {boxes_.get(), size_}; }
  /// This rank's.
  const GridBox& box() const noexcept { return boxes()[team_.rank()]; }

 private:
  Decomposition(std::span<const GridBox> boxes, Team team, const Indices& shape);

  Team team_;
  Indices shape_;
  std::size_t size_;
  std::shared_ptr<const GridBox> boxes_;  ///< The first of them.
};

/// How an array stores its rank's box. One number stands for all dimensions.
struct GridStorage {
  Indices margins = {};        ///< Cells before the box, and after it. Empty: none.
  Indices margins_after = {};  ///< Where those differ.
  /// The array holds so many such boxes, one after the other: levels, tracers or times.
  std::int64_t layers = 1;
  /// The grid's dimensions, from the slowest in memory to the fastest. Empty: 0, 1, 2, 3.
  Indices order = {};
};

/// A rank's part of a global array. It does not own the memory. A rank with an empty box may give
/// any `bytes`.
struct GridArray {
  std::span<std::byte> bytes = {};
  std::size_t element_bytes = 1;  ///< Of one cell in one layer.
  Tag tag = {};
  GridStorage storage = {};
};

template <LentElements R>
GridArray grid_array(R&& elements, const GridStorage& storage = {}) {
  constexpr Tag kTag = tag_of<ElementOf<R>>();
  return {std::as_writable_bytes(std::span(elements)), sizeof(ElementOf<R>), kTag, storage};
}

/// Collective over the team of both decompositions, which have one shape. Each step copies the
/// cells that both cover from `source`, which holds this rank's box of `from`, to `destination`.
/// It involves only the ranks that are linked to this one by such cells, directly or through
/// others.
/// Its ready() speaks of a share of the source's box, in the order in which that lies in memory.
LANDFALL_API Plan plan_transpose(const Decomposition& from, const GridArray& source,
                                 const Decomposition& to, const GridArray& destination);

/// Which cells of the margins a halo fills. One number stands for all dimensions.
struct HaloOptions {
  Indices widths = {};        ///< So many before the box, and after it. Required.
  Indices widths_after = {};  ///< Where those differ.
  Indices periodic = {};      ///< Whether a dimension wraps around. Empty: none does.
  bool corners = true;        ///< Without them, only cells that face the box.
};

/// Fills the margins of some arrays from the ranks that hold those cells, again and again.
///
/// A step waits only for those neighbours, and takes no vote. So it may succeed here and fail
/// elsewhere, and ranks agree on a fault only from the team's next collective.
class LANDFALL_API HaloPlan {
 public:
  class State;

  /// Collective over the grid's team. Each array holds this rank's box.
  HaloPlan(const Decomposition& grid, std::span<const GridArray> arrays,
           const HaloOptions& options);
  HaloPlan(const Decomposition& grid, std::initializer_list<GridArray> arrays,
           const HaloOptions& options)
      : HaloPlan(grid, std::span(arrays), options) {}
  HaloPlan(HaloPlan&& other) noexcept;
  HaloPlan& operator=(HaloPlan&& other) noexcept;
  /// Waits for a started step, and takes back a release(). Not collective.
  ~HaloPlan();

  /// Later steps work on these arrays, which are stored as the first ones were. Not collective.
  template <LentElements... R>
  void use(R&&... arrays) {
    use_bytes(std::array<std::span<std::byte>, sizeof...(R)>{std::as_writable_bytes(
                  std::span(arrays))...},
              std::array<Tag, sizeof...(R)>{tag_of<ElementOf<R>>()...});
  }
  /// With a tag for each array, or none.
  void use_bytes(std::span<const std::span<std::byte>> arrays, std::span<const Tag> tags = {});

  /// start() and wait().
  void run();
  /// Gives up the margins for the next step, so that cells may land before start(). Optional.
  void release();
  /// Flushes, releases if need be, and copies what the neighbours need. The box may change as soon
  /// as it returns. The step completes without further calls.
  void start();
  /// True once the step is done, exactly as after wait(). Never blocks.
  bool test();
  /// Returns when this rank's margins are filled, and at once if no step is started.
  void wait();

 private:
  std::unique_ptr<State> state_;
};

}  // namespace landfall
