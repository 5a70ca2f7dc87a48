#include "collective/shape.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "landfall/error.hpp"

namespace landfall {
namespace {

/// Works out the sides of one exchange, as one member sees it.
class Shaper {
 public:
  Shaper(const Exchange& exchange, int member, int members)
      : exchange_(exchange), members_(members), is_root_(member == exchange.root) {}

  Shape shape() const {
    const std::uint64_t send_bytes = exchange_.send.size();
    const std::uint64_t receive_bytes = exchange_.receive.size();
    switch (exchange_.pattern) {
      case Pattern::alltoall: {
        const std::uint64_t block = block_of_alltoall();
        return even(block, each(block, send_bytes, "send"), each(block, receive_bytes, "receive"));
      }
      case Pattern::allgather:
        return even(send_bytes, same_for_all(send_bytes),
                    each(send_bytes, receive_bytes, "receive"));
      case Pattern::scatter:
        return even(receive_bytes, is_root_ ? each(receive_bytes, send_bytes, "send") : Side{},
                    root_only(receive_bytes));
      case Pattern::gather:
        return even(send_bytes, root_only(send_bytes),
                    is_root_ ? each(send_bytes, receive_bytes, "receive") : Side{});
      case Pattern::broadcast:
        return is_root_ ? even(receive_bytes, same_for_all(receive_bytes), {})
                        : even(receive_bytes, {}, root_only(receive_bytes));
      case Pattern::alltoallv:
        return even(0, send_layout(), receive_layout());
      case Pattern::allgatherv:
        return even(0, same_for_all(send_bytes), receive_layout());
      case Pattern::scatterv:
        return even(0, is_root_ ? send_layout() : Side{}, root_only(receive_bytes));
      case Pattern::gatherv:
        return even(0, root_only(send_bytes), is_root_ ? receive_layout() : Side{});
    }
    reject("`pattern` is none of the known ones");
  }

  template <class... Args>
  [[noreturn]] void reject(fmt::format_string<Args...> text, Args&&... args) const {
    throw Error(Code::invalid_argument,
                fmt::format("{}: {}", to_string(operation_of(exchange_.pattern)),
                            fmt::format(text, std::forward<Args>(args)...)));
  }

 private:
  Shape even(std::uint64_t block, Side send, Side receive) const {
    return {std::move(send),
            std::move(receive),
            exchange_.pattern == Pattern::broadcast,
            {.operation = operation_of(exchange_.pattern), .bytes = block, .tag = exchange_.tag},
            {}};
  }

  std::uint64_t block_of_alltoall() const {
    const std::uint64_t elements = exchange_.send.size() / exchange_.element_bytes;
    if (elements % members_ != 0) {
      reject("`send` has {} elements, which {} ranks cannot share evenly", elements, members_);
    }
    return exchange_.send.size() / members_;
  }

  Side each(std::uint64_t block, std::uint64_t buffer_bytes, const char* name) const {
    if (buffer_bytes % members_ != 0 || buffer_bytes / members_ != block) {
      reject("`{}` has {} bytes, but must hold a block of {} bytes for each of {} ranks", name,
             buffer_bytes, block, members_);
    }
    return {{0, members_, {0, block}, block}, {}};
  }

  Side same_for_all(std::uint64_t block) const { return {{0, members_, {0, block}, 0}, {}}; }

  Side root_only(std::uint64_t block) const {
    return {{static_cast<std::uint32_t>(exchange_.root), 1, {0, block}, 0}, {}};
  }

  Side send_layout() const {
    return laid_out(exchange_.send_layout, exchange_.send.size(), "send");
  }

  Side receive_layout() const {
    Side side = laid_out(exchange_.receive_layout, exchange_.receive.size(), "receive");
    if (exchange_.receive_layout.offsets.empty()) return side;
    std::vector<Extent> blocks;
    std::ranges::copy_if(side.uneven, std::back_inserter(blocks), &Extent::bytes);
    std::ranges::sort(blocks, {}, &Extent::offset);
    for (std::size_t i = 1; i < blocks.size(); ++i) {
      if (blocks[i - 1].offset + blocks[i - 1].bytes <= blocks[i].offset) continue;
      reject("two blocks of `receive` overlap at element {}",
             blocks[i].offset / exchange_.element_bytes);
    }
    return side;
  }

  Side laid_out(const Layout& layout, std::uint64_t buffer_bytes, const char* name) const {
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
  Side side = *this;
  std::uint64_t next = 0;
  for (Extent& block : side.uneven) block.offset = std::exchange(next, next + block.bytes);
  return side;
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

}  // namespace landfall
