#pragma once

#include "../system/drawn_grids.hpp"
#include "grid/halos.hpp"
#include "stage.hpp"

namespace landfall::sim {

/// One rank's part in a halo that is drawn from a seed. It judges its own array.
class PlayedHalo {
 public:
  /// By source and target: what making a halo tells the neighbours on a node.
  using Places = std::map<std::pair<int, int>, std::uint64_t>;

  PlayedHalo(Halos& halos, std::uint64_t seed, int rank, Places& places);

  /// Does nothing if it is released.
  void release();
  void start();
  /// False if the step is not over.
  bool conclude();
  void retire();
  /// From now on nothing may land.
  void freeze() { held_ = array_.values(); }
  void check_untouched(const char* promise) const;

 private:
  /// What all ranks draw alike.
  struct Drawn {
    Drawn(std::uint64_t seed, int ranks);

    Indices shape;
    std::vector<GridBox> boxes;
    HaloOptions options;
    std::int64_t layers;
  };

  void fill();

  Halos& halos_;
  std::uint64_t seed_;
  int rank_;
  const Places& places_;
  Drawn drawn_;
  test::ModelArray array_;
  std::span<std::byte> bytes_;
  HaloExchange* exchange_;
  std::uint64_t step_ = 0;
  /// What the array must hold while it is not released.
  std::optional<std::vector<std::uint64_t>> held_;
};

}  // namespace landfall::sim
