#pragma once

#include "base/bytes.hpp"

namespace landfall {

/// Copies past the cache, which saves reading the destination. Other cores may not see the bytes
/// until this thread calls finish_streaming().
void stream_copy(std::byte* destination, Bytes source);
void finish_streaming();

/// Copies, and writes an aligned word in one store, so that a reader who polls it never sees a
/// part.
void word_safe_copy(std::byte* destination, Bytes source);

}  // namespace landfall
