#pragma once

#include "transport/udp/connection.hpp"

namespace landfall {

// The target's side of a one-sided put, get or atomic.

bool is_valid_request(const Datagram& request, const LocalHeaps& heaps);
/// The reply to a get is cut into pieces of `max_payload`, and reads the heap when it is sent.
void serve_request(const Datagram& request, LocalHeaps& heaps, Connection& from,
                   std::size_t max_payload);

}  // namespace landfall
