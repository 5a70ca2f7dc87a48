#include "failure/alarm.hpp"

#include <bit>
#include <cstring>
#include <utility>

namespace landfall {
namespace {

using Word = Alarm::Word;

/// Precedes each part. `steps` and `news` are followed by a number, and then only by steps.
enum class Part : std::uint8_t { cause, receipts, summary, steps, news };

/// Stands for the word of a question whose step is followed by a date.
constexpr auto kDatedQuestion = std::uint8_t{128};

struct CauseHead {
  std::int32_t code;
  std::int32_t rank;
  std::int32_t node;
  std::uint32_t letters;
};

/// A header travels without its words of zeros, so that the largest reduction fits one datagram.
using HeaderWords = std::array<std::uint64_t, sizeof(VoteHeader) / sizeof(std::uint64_t)>;
using WordMask = std::uint32_t;
static_assert(HeaderWords().size() <= 8 * sizeof(WordMask));

std::optional<Cause> read_cause(Bytes& message, int nodes) {
  const std::optional<CauseHead> head = take<CauseHead>(message);
  if (!head || head->code < static_cast<int>(Code::startup) ||
      head->code > static_cast<int>(Code::node_silent) || head->node < 0 || head->node >= nodes ||
      head->letters > std::min(message.size(), sizeof(Text) - 1))
    return std::nullopt;
  Cause cause{static_cast<Code>(head->code), head->rank, head->node, {}};
  std::memcpy(cause.message.data(), message.data(), head->letters);
  message = message.subspan(head->letters);
  return cause;
}

std::optional<VoteMessage> read_decision(Bytes& message) {
  const WordMask mask = take<WordMask>(message).value_or(0);
  HeaderWords words{};
  for (std::size_t index = 0; index < words.size(); ++index) {
    if ((mask >> index & 1) == 0) continue;
    const std::optional<std::uint64_t> word = take<std::uint64_t>(message);
    if (!word) return std::nullopt;
    words[index] = *word;
  }
  std::vector<std::byte> whole;
  append(whole, bytes_of(words));
  append(whole, message.first(std::min(message.size(), kMaxVoteValues)));
  Bytes rest = whole;
  std::optional<VoteMessage> decision = VoteMessage::read(rest);
  if (!decision || decision->header.is_last == 0) return std::nullopt;
  message = message.subspan(decision->values.size());
  return decision;
}

std::optional<Alarm::Step> read_step(Bytes& message, int nodes) {
  const std::uint8_t first = take<std::uint8_t>(message).value_or(0);
  const Word word = first == kDatedQuestion ? Word::question : Word{first};
  if (word == Word::none || word > Word::decision) return std::nullopt;
  if (word == Word::decision) {
    const std::optional<VoteMessage> decision = read_decision(message);
    if (!decision) return std::nullopt;
    return Alarm::Step{word, decision->header.id, 0, decision};
  }
  const std::optional<StepId> id = take<StepId>(message);
  if (!id) return std::nullopt;
  if (first == kDatedQuestion)
    return Alarm::Step{
        .word = word, .id = *id, .voted_after = take<Time>(message).value_or(Time{})};
  if (word == Word::question) return Alarm::Step{word, *id};
  const std::optional<std::uint16_t> holder = take<std::uint16_t>(message);
  if (!holder || *holder >= nodes) return std::nullopt;
  return Alarm::Step{word, *id, *holder};
}

}  // namespace

void Alarm::Receipts::add(std::uint64_t added) {
  if (added > newest) before <<= added - std::exchange(newest, added);
  if (covers(added)) before.set(newest - added);
}

void Alarm::write(std::vector<std::byte>& message, const Cause& cause) {
  const std::string_view text = cause.message.data();
  append(message, bytes_of(Part::cause));
  append(message, bytes_of(CauseHead{static_cast<std::int32_t>(cause.code), cause.rank, cause.node,
                                     static_cast<std::uint32_t>(text.size())}));
  append(message, std::as_bytes(std::span(text)));
}

void Alarm::write(std::vector<std::byte>& message, const Receipts& receipts) {
  append(message, bytes_of(Part::receipts));
  append(message, bytes_of(receipts));
}

void Alarm::write(std::vector<std::byte>& message, const Summary& summary,
                  const VerdictState& state, int nodes) {
  append(message, bytes_of(Part::summary));
  append(message, bytes_of(summary));
  state.write(message, nodes);
}

void Alarm::write_number(std::vector<std::byte>& message, std::uint32_t number, bool is_news) {
  append(message, bytes_of(is_news ? Part::news : Part::steps));
  append(message, bytes_of(number));
}

void Alarm::write(std::vector<std::byte>& message, Word word, const StepId& id, int holder) {
  append(message, bytes_of(word));
  append(message, bytes_of(id));
  append(message, bytes_of(static_cast<std::uint16_t>(holder)));
}

void Alarm::write_question(std::vector<std::byte>& message, const StepId& id, Time voted_after) {
  const bool is_dated = voted_after != Time{};
  append(message, is_dated ? bytes_of(kDatedQuestion) : bytes_of(Word::question));
  append(message, bytes_of(id));
  if (is_dated) append(message, bytes_of(voted_after));
}

void Alarm::write(std::vector<std::byte>& message, const VoteMessage& decision) {
  const auto words = std::bit_cast<HeaderWords>(decision.header);
  WordMask mask = 0;
  for (std::size_t index = 0; index < words.size(); ++index)
    mask |= WordMask{words[index] != 0} << index;
  append(message, bytes_of(Word::decision));
  append(message, bytes_of(mask));
  for (const std::uint64_t word : words) {
    if (word != 0) append(message, bytes_of(word));
  }
  append(message, decision.values);
}

Alarm Alarm::read(Bytes message, int nodes) {
  Alarm alarm;
  std::optional<Part> part = take<Part>(message);
  if (part == Part::cause) alarm.cause = read_cause(message, nodes);
  if (part == Part::receipts) {
    const std::optional<Receipts> receipts = take<Receipts>(message);
    if (!receipts) return alarm;
    alarm.receipts = *receipts;
    part = take<Part>(message);
  }
  if (part == Part::summary) {
    const std::optional<Summary> summary = take<Summary>(message);
    if (!summary) return alarm;
    alarm.summary = *summary;
    alarm.state = VerdictState::read(message, nodes);
  } else if (part == Part::steps || part == Part::news) {
    alarm.number = take<std::uint32_t>(message).value_or(0);
    alarm.is_news = part == Part::news;
    while (std::optional<Step> step = read_step(message, nodes))
      alarm.steps.push_back(std::move(*step));
  }
  return alarm;
}

}  // namespace landfall
