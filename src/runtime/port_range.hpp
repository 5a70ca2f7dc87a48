#pragma once

#include <memory>

namespace landfall {

/// How many ports in a row from `lowest` on the jobs of this process have.
int count_taken_ports(int lowest);

/// The first of `count` ports from `lowest` on that no other job of this process has, such as the
/// MPI preload's. They are this job's for as long as the result lives.
std::shared_ptr<const int> take_ports(int lowest, int count);

}  // namespace landfall
