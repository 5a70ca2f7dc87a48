#include "collective/shape.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "collective/array.hpp"
#include "landfall/error.hpp"

namespace landfall {
namespace {

/// Works out the sides of one exchange, as one member sees it.
class Shaper {
 public:
  Shaper(const Exchange& exchange, int member, int members)
      : exchange_(exchange), members_(members), is_root_(member == exchange.root) {}

  Shape shape() const {
    const Area send{exchange_.send.size(), exchange_.send_layout, "send", false};
    const Area receive{exchange_.receive.size(), exchange_.receive_layout, "receive", true};
    switch (exchange_.pattern) {
      case Pattern::alltoall: {
        const std::uint64_t block = block_of_alltoall(bytes_of(send));
        return even(block, each(block, send), each(block, receive));
      }
      case Pattern::allgather:
        return even(bytes_of(send), same_for_all(send), each(bytes_of(send), receive));
      case Pattern::scatter:
        return even(bytes_of(receive), is_root_ ? each(bytes_of(receive), send) : Side{},
                    root_only(receive));
      case Pattern::gather:
        return even(bytes_of(send), root_only(send),
                    is_root_ ? each(bytes_of(send), receive) : Side{});
      case Pattern::broadcast:
        return is_root_ ? even(bytes_of(receive), same_for_all(receive), {})
                        : even(bytes_of(receive), {}, root_only(receive));
      case Pattern::alltoallv:
        return even(0, laid_out(send), laid_out(receive));
      case Pattern::allgatherv:
        return even(0, same_for_all(send), laid_out(receive));
      case Pattern::scatterv:
        return even(0, is_root_ ? laid_out(send) : Side{}, root_only(receive));
      case Pattern::gatherv:
        return even(0, root_only(send), is_root_ ? laid_out(receive) : Side{});
    }
    reject("`pattern` is none of the known ones");
  }

  Side whole_send() const {
    return same_for_all({exchange_.send.size(), exchange_.send_layout, "send", false});
  }

  template <class... Args>
  [[noreturn]] void reject(fmt::format_string<Args...> text, Args&&... args) const {
    throw Error(Code::invalid_argument,
                fmt::format("{}: {}", to_string(operation_of(exchange_.pattern)),
                            fmt::format(text, std::forward<Args>(args)...)));
  }

 private:
  /// One of the caller's buffers.
  struct Area {
    std::uint64_t bytes;
    const Layout& layout;
    const char* name;
    bool is_written;

    bool is_array() const { return !layout.extents.empty() || !layout.byte_strides.empty(); }
  };

  Array array_of(const Area& area) const {
    Array array(area.layout, exchange_.element_bytes, area.bytes,
                fmt::format("{}: `{}`", to_string(operation_of(exchange_.pattern)), area.name));
    if (area.is_written) array.check_elements_apart();
    return array;
  }

  std::uint64_t bytes_of(const Area& area) const {
    return area.is_array() ? array_of(area).elements() * exchange_.element_bytes : area.bytes;
  }

  Shape even(std::uint64_t block, Side send, Side receive) const {
    return {std::move(send),
            std::move(receive),
            exchange_.pattern == Pattern::broadcast,
            {.operation = operation_of(exchange_.pattern), .bytes = block, .tag = exchange_.tag},
            {}};
  }

  std::uint64_t block_of_alltoall(std::uint64_t bytes) const {
    const std::uint64_t elements = bytes / exchange_.element_bytes;
    if (elements % members_ != 0) {
      reject("`send` has {} elements, which {} ranks cannot share evenly", elements, members_);
    }
    return bytes / members_;
  }

  /// For blocks that together take the whole buffer.
  Side whole(const Blocks& blocks, const Area& area) const {
    Side side{blocks, {}};
    if (!area.is_array()) return side;
    const Array array = array_of(area);
    Packing packing(exchange_.element_bytes);
    if (!packing.add(array.range(0, array.elements()))) side.packing = std::move(packing);
    return side;
  }

  Side each(std::uint64_t block, const Area& area) const {
    const std::uint64_t bytes = bytes_of(area);
    if (bytes % members_ != 0 || bytes / members_ != block) {
      reject("`{}` has {} bytes, but must hold a block of {} bytes for each of {} ranks", area.name,
             bytes, block, members_);
    }
    return whole({0, members_, {0, block}, block}, area);
  }

  Side same_for_all(const Area& area) const {
    return whole({0, members_, {0, bytes_of(area)}, 0}, area);
  }

  Side root_only(const Area& area) const {
    return whole({static_cast<std::uint32_t>(exchange_.root), 1, {0, bytes_of(area)}, 0}, area);
  }

  Side laid_out(const Area& area) const {
    const Layout& layout = area.layout;
    const std::size_t entries = members_ * layout.extents.size();
    if (entries > members_ && layout.counts.size() == entries && layout.offsets.size() == entries) {
      const Array array = array_of(area);
      Side side = of_sections([&](std::uint32_t member) { return array.box(member); });
      if (area.is_written) array.check_boxes_apart();
      return side;
    }
    Side side = in_ranges(layout, bytes_of(area), area.name);
    if (area.is_written && !layout.offsets.empty()) check_apart(side);
    if (!area.is_array()) return side;
    const Array array = array_of(area);
    const std::uint64_t unit = exchange_.element_bytes;
    return of_sections([&](std::uint32_t member) {
      return array.range(side.uneven[member].offset / unit, side.uneven[member].bytes / unit);
    });
  }

  /// Packed, unless no block has gaps.
  template <class SectionOf>
  Side of_sections(SectionOf section_of) const {
    Side side{{0, members_, {}, 0}, std::vector<Extent>(members_)};
    Packing packing(exchange_.element_bytes);
    bool has_gaps = false;
    for (std::uint32_t member = 0; member < members_; ++member) {
      const std::uint64_t before = packing.bytes();
      const std::optional<Extent> block = packing.add(section_of(member));
      side.uneven[member] = block.value_or(Extent{0, packing.bytes() - before});
      has_gaps |= !block;
    }
    if (!has_gaps) return side;
    side = side.packed();
    side.packing = std::move(packing);
    return side;
  }

  void check_apart(const Side& side) const {
    const std::vector<Extent> blocks = side.pieces();
    for (std::size_t i = 1; i < blocks.size(); ++i) {
      if (blocks[i - 1].offset + blocks[i - 1].bytes <= blocks[i].offset) continue;
      reject("two blocks of `receive` overlap at element {}",
             blocks[i].offset / exchange_.element_bytes);
    }
  }

  Side in_ranges(const Layout& layout, std::uint64_t buffer_bytes, const char* name) const {
    if (layout.counts.size() != members_ ||
        (!layout.offsets.empty() && layout.offsets.size() != members_)) {
      reject("the layout of `{}` has {} counts and {} offsets, for {} ranks", name,
             layout.counts.size(), layout.offsets.size(), members_);
    }
    const std::uint64_t unit = exchange_.element_bytes;
    const std::uint64_t elements = buffer_bytes / unit;
    Side side{{0, members_, {}, 0}, std::vector<Extent>(members_)};
    std::uint64_t next = 0;
    for (std::uint32_t member = 0; member < members_; ++member) {
      const std::uint64_t count = layout.counts[member];
      if (count == 0) continue;
      const std::uint64_t offset = layout.offsets.empty() ? next : layout.offsets[member];
      if (!fits(offset, count, elements)) {
        reject("`{}` has {} elements, but its block for rank {} is {} from offset {}", name,
               elements, member, count, offset);
      }
      side.uneven[member] = {offset * unit, count * unit};
      next = offset + count;
    }
    return side;
  }

  const Exchange& exchange_;
  std::uint32_t members_;
  bool is_root_;
};

bool has_root(Pattern pattern) { return pattern >= Pattern::scatter; }

bool has_sizes_by_pair(Pattern pattern) {
  return pattern == Pattern::alltoallv || pattern == Pattern::allgatherv ||
         pattern == Pattern::scatterv || pattern == Pattern::gatherv;
}

template <class Visitor>
void for_each_block(const Side& side, Visitor visit) {
  for (std::uint32_t i = 0; i < side.blocks.count; ++i) {
    const Extent block = side.of(side.blocks.first + i);
    if (block.bytes != 0) visit(side.blocks.first + i, block);
  }
}

}  // namespace

Extent Side::hull() const {
  if (blocks.count == 0) return {};
  if (uneven.empty())
    return {blocks.even.offset, (blocks.count - 1) * blocks.stride + blocks.even.bytes};
  std::uint64_t start = UINT64_MAX;
  std::uint64_t end = 0;
  for_each_block(*this, [&](std::uint32_t, const Extent& block) {
    start = std::min(start, block.offset);
    end = std::max(end, block.offset + block.bytes);
  });
  return end == 0 ? Extent{} : Extent{start, end - start};
}

Side Side::packed() const {
  Side side{blocks, uneven};
  std::uint64_t next = 0;
  for (Extent& block : side.uneven) block.offset = std::exchange(next, next + block.bytes);
  return side;
}

Side Side::selected(const std::function<bool(int member)>& is_selected) const {
  // A table costs more than to copy so many bytes that nobody needs.
  constexpr std::uint64_t kMostNeedlessBytes = 8 << 10;
  if (uneven.empty() && blocks.stride == 0) return {blocks, {}};
  Side side{{blocks.first, blocks.count, {}}, std::vector<Extent>(blocks.count)};
  std::uint64_t next = 0;
  for (std::uint32_t member = blocks.first; Extent & block : side.uneven) {
    block = {next, is_selected(static_cast<int>(member)) ? of(member).bytes : 0};
    next += block.bytes;
    ++member;
  }
  if (uneven.empty() && hull().bytes - next <= kMostNeedlessBytes) return {blocks, {}};
  return side;
}

std::vector<Extent> Side::pieces() const {
  std::vector<Extent> all;
  for_each_block(*this, [&](std::uint32_t, const Extent& block) { all.push_back(block); });
  std::ranges::sort(all, {}, &Extent::offset);
  return all;
}

Shape shape_of(const Exchange& exchange, int member, int members) {
  const Shaper shaper(exchange, member, members);
  if (exchange.element_bytes == 0) shaper.reject("`element_bytes` is 0");
  if (has_root(exchange.pattern) && (exchange.root < 0 || exchange.root >= members)) {
    shaper.reject("`root` is {}, but the team has ranks 0 to {}", exchange.root, members - 1);
  }
  Shape shape = shaper.shape();
  if (has_root(exchange.pattern)) shape.arguments.root = exchange.root;
  if (!has_sizes_by_pair(exchange.pattern)) return shape;
  for_each_block(shape.send, [&](std::uint32_t target, const Extent& block) {
    shape.balance.add(SizeSignature::of_block(member, target, block.bytes));
  });
  for_each_block(shape.receive, [&](std::uint32_t source, const Extent& block) {
    shape.balance.add(SizeSignature::of_block(source, member, block.bytes), -1);
  });
  return shape;
}

Side whole_send_of(const Exchange& exchange) { return Shaper(exchange, 0, 1).whole_send(); }

}  // namespace landfall
