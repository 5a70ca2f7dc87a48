#include "collective/mismatch.hpp"

#include <fmt/format.h>

#include <array>

namespace landfall {
namespace {

constexpr const char* kDestroying = "destroying the plan";

std::string name_call(const Arguments& arguments) {
  if (arguments.planning == kFarewell) return kDestroying;
  return fmt::format("{}{}", arguments.planning != 0 ? "a plan for " : "",
                     to_string(arguments.operation));
}

std::string name_dissent(const VoteHeader& decision) {
  const Arguments& one = decision.arguments;
  const Arguments& other = decision.dissent;
  const auto differs = [&](std::string_view what, const auto& first, const auto& second) {
    return fmt::format("{}: {} on rank {}, but {} on rank {}", what, first, decision.voter, second,
                       decision.dissenter);
  };
  if (name_call(one) != name_call(other))
    return differs("the operation", name_call(one), name_call(other));

  static constexpr std::array kScalars = {"i8",  "i16", "i32", "i64", "u8",          "u16",
                                          "u32", "u64", "f32", "f64", "located i64", "located f64"};
  static constexpr std::array kReductions = {"sum", "min", "max"};
  const auto name = [](const auto& names, auto value) {
    return names[static_cast<std::size_t>(value) % names.size()];
  };
  const auto of_call = [&](const char* what) {
    return fmt::format("{} of {}", what, name_call(one));
  };
  if (one.root != other.root) return differs(of_call("the `root`"), one.root, other.root);
  if (one.part != other.part) return differs(of_call("the part"), one.part, other.part);
  if (!one.tag.empty() && !other.tag.empty() && one.tag != other.tag)
    return differs(of_call("the type"), one.tag.name(), other.tag.name());
  if (one.scalar != other.scalar) {
    return differs(of_call("the type"), name(kScalars, one.scalar), name(kScalars, other.scalar));
  }
  if (one.reduction != other.reduction) {
    return differs(of_call("the `reduction`"), name(kReductions, one.reduction),
                   name(kReductions, other.reduction));
  }
  const bool is_reduction = one.operation == Operation::allreduce;
  return differs(of_call(is_reduction ? "the size of `values`" : "the block size"),
                 fmt::format("{} bytes", one.bytes), fmt::format("{} bytes", other.bytes));
}

std::string name_imbalance(const VoteHeader& decision, std::span<const std::uint16_t> members) {
  std::string text = fmt::format("the counts of {}: a sender and its receiver give different sizes",
                                 name_call(decision.arguments));
  const auto excess = static_cast<std::int64_t>(decision.balance.bytes);
  const auto sources = static_cast<std::int64_t>(decision.balance.sources);
  const auto targets = static_cast<std::int64_t>(decision.balance.targets);
  if (excess == 0 || sources % excess != 0 || targets % excess != 0) return text;
  const auto source = static_cast<std::size_t>(sources / excess);
  const auto target = static_cast<std::size_t>(targets / excess);
  if (source >= members.size() || target >= members.size()) return text;
  return fmt::format("{}. If only one pair does, rank {} sends {} bytes {} than rank {} expects",
                     text, members[source], std::abs(excess), excess > 0 ? "more" : "less",
                     members[target]);
}

}  // namespace

bool blames_farewell_of(std::string_view message, int rank) {
  const std::string words = fmt::format("{} on rank {}", kDestroying, rank);
  return message.ends_with(words) || message.find(words + ',') != std::string_view::npos;
}

Error mismatch_error(const VoteHeader& decision, std::span<const std::uint16_t> members) {
  const std::string what =
      decision.dissenter >= 0 ? name_dissent(decision) : name_imbalance(decision, members);
  return {Code::mismatch,
          fmt::format("in step {} the ranks disagree on {}", decision.id.step, what),
          decision.id.step, decision.dissenter};
}

}  // namespace landfall
