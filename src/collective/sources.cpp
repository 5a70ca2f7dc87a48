#include "collective/sources.hpp"

#include <fmt/format.h>

namespace landfall {

Source Sources::block_of(int index, int target) {
  if (index == neighbours_.team().index()) return own_block(target);
  const Slot& slot = *neighbours_.reached(index, &Slot::entered, id_);
  return shown(index, slot.send, slot.lends_send, target);
}

Source Sources::relay_of(int index, int source) {
  const Slot& slot = *neighbours_.reached(index, &Slot::landed, id_);
  return shown(index, slot.relay, slot.lends_relay, source);
}

/// The caller's buffer comes first, since the block for the rank itself may be in place there.
Source Sources::own_block(int target) {
  const BlockBuffer& send = schedule_.send();
  const Extent block = send.block(target);
  if (block.bytes == 0 || (!schedule_.packs() && !send.has_gaps())) return {send.at(block)};
  if (const Bytes copy = send.copy_of(target); !copy.empty()) return {copy};
  return through_reader(neighbours_.team().index(), {kOwnersAddresses + block.offset, block.bytes});
}

Source Sources::shown(int index, const Blocks& blocks, bool is_lent, int member) {
  const int owner = neighbours_.local_of(index);
  const Extent block = blocks.of(member, parts_.memory, owner);
  if (block.bytes == 0) return {};
  return is_lent ? through_reader(index, block) : Source{parts_.memory.view(owner, block)};
}

Source Sources::through_reader(int index, const Extent& addresses) {
  return {{reinterpret_cast<const std::byte*>(addresses.offset), addresses.bytes},
          &readers_.try_emplace(index, *this, index).first->second};
}

bool Sources::try_to_read(const Source& source, std::byte* into) {
  return !static_cast<Reader*>(source.reader)->copy({&source.bytes, 1}, into);
}

bool Sources::begin_read(const Source& source, std::byte* into) {
  return source.reader != nullptr &&
         static_cast<Reader*>(source.reader)->begin_read(source.bytes, into);
}

bool Sources::Reader::begin_read(Bytes part, std::byte* into) {
  const Neighbourhood& neighbours = sources_.neighbours_;
  line_up({&part, 1}, into, sources_.stretches_);
  return index_ != neighbours.team().index() &&
         sources_.lent_.begin_read(neighbours.local_of(index_), sources_.stretches_);
}

std::optional<ProcessMemory::Fault> Sources::Reader::copy(std::span<const Bytes> parts,
                                                          std::byte* into) {
  const Neighbourhood& neighbours = sources_.neighbours_;
  line_up(parts, into, sources_.stretches_);
  if (index_ != neighbours.team().index())
    return sources_.lent_.copy(neighbours.local_of(index_), Use::read, sources_.stretches_);
  for (const auto& [address, local] : sources_.stretches_)
    sources_.schedule_.send().read(address - kOwnersAddresses, local, false);
  return std::nullopt;
}

bool Sources::Reader::read(std::span<const Bytes> parts, std::byte* into) {
  const auto fault = copy(parts, into);
  Neighbourhood& neighbours = sources_.neighbours_;
  // A carrier may resend a block whose owner has seen the decision, and has freed its buffer.
  if (fault && neighbours.reached(0, &Slot::decided, sources_.id_) == nullptr) {
    const int reader = neighbours.rank_of(neighbours.team().index());
    blame_memory(sources_.parts_.node, neighbours.local_of(index_),
                 fmt::format("rank {} cannot read", reader), *fault);
  }
  return !fault;
}

}  // namespace landfall
