#pragma once

#include "base/bytes.hpp"

namespace landfall {

/// Copies past the cache, which saves reading the destination. Other cores may not see the bytes
/// until this thread calls finish_streaming().
void stream_copy(std::byte* destination, Bytes source);
void finish_streaming();

/// A copy that all cores see, past the cache if it `is_bulk`.
void copy_bytes(std::byte* destination, Bytes source, bool is_bulk);

/// Copies one of many pieces that arrive in a row, with stream_copy() if the whole `is_bulk`.
void copy_piece(std::byte* destination, Bytes source, bool is_bulk);

/// As memmove, but an aligned word is one load and one store, so that nobody sees a part of it.
/// Unless the two overlap, each byte is stored just once.
void word_safe_copy(std::byte* destination, Bytes source);

}  // namespace landfall
