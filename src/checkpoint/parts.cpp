#include "checkpoint/parts.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <set>

#include "base/device_memory.hpp"
#include "base/hash.hpp"
#include "checkpoint/disk/format.hpp"

namespace landfall {
namespace {

/// Beyond any memory, yet safe to add up over all ranks.
constexpr std::uint64_t kMostBytes = std::uint64_t{1} << 48;
constexpr std::size_t kLongestName = 200;

std::uint64_t layout_of(const Decomposition& decomposition) {
  std::uint64_t hash = fingerprint(decomposition.shape(), decomposition.boxes());
  const Team& team = decomposition.team();
  for (int member = 0; member < team.size(); ++member)
    hash = hash_of(hash, team.world_rank(member));
  return hash;
}

/// Those of the array's extents that are its layers', which no decomposition changes.
std::vector<std::uint64_t> extents_of_layers(std::vector<std::uint64_t> extents, const Part& part) {
  extents.resize(std::max<std::ptrdiff_t>(std::ssize(extents) - part.shape.size(), 0));
  const std::uint64_t layers =
      std::reduce(extents.begin(), extents.end(), std::uint64_t{1}, std::multiplies());
  if (layers != part.layers) extents.clear();
  return extents;
}

/// Puts the box first, and then its margins.
void place_on_grid(GivenPart& given, const ArrayName& name, std::string_view label) {
  Part& part = given.part;
  given.decomposition = name.decomposition;
  part.shape = name.decomposition->shape();
  part.box = name.decomposition->box();
  const StoredBox& stored = given.stored.emplace(
      part.box, GridArray{given.array, name.element_bytes, {}, name.storage}, label);
  part.layers = part.box.cells() != 0 ? name.storage.layers : 0;
  given.has_idle_ranks = std::ranges::count(name.decomposition->boxes(), 0, &GridBox::cells) > 0;
  part.form.extents = extents_of_layers(part.form.extents, part);
  part.bytes = stored.bytes().size();
  if (part.bytes == 0) return;
  if (std::vector<std::uint64_t>& extents = given.whole_form.extents; extents.empty()) {
    extents.push_back(part.layers);
    for (const std::int64_t d : stored.order())
      extents.push_back(stored.held().count[static_cast<int>(d)]);
  }
  Packing cells(name.element_bytes);
  if (cells.add(stored.section(part.box)).value_or(Extent{}).bytes == part.bytes) return;
  part.patches = cut_around(stored.held(), part.box);
  for (const Patch& patch : part.patches) cells.add(stored.section(patch.cells));
  given.cells = std::move(cells);
}

[[noreturn]] void refuse(const std::string& reason) { throw Error(Code::mismatch, reason); }

std::string describe_spread(const Part& part) {
  if (!part.is_decomposed()) return "no decomposition";
  return fmt::format("{} cells in {} layer{}", describe(part.shape), part.layers,
                     part.layers == 1 ? "" : "s");
}

bool knows_layers(const Part& part) { return part.layers != 0 || part.box.cells() != 0; }

/// Without a name, a structure may be restored as anything. A name promises its type.
bool is_other_structure(std::string_view one, std::string_view other) {
  return one != other && !one.empty() && !other.empty() &&
         (one.starts_with("struct") || other.starts_with("struct"));
}

void require_fit(const Part& saved, const Part& given, const std::string& label) {
  if (saved.shape != given.shape ||
      (saved.layers != given.layers && knows_layers(saved) && knows_layers(given))) {
    refuse(fmt::format("passes {} with {}, but saved it with {}", label, describe_spread(given),
                       describe_spread(saved)));
  }
  if (!given.is_decomposed() && saved.bytes != given.bytes)
    refuse(
        fmt::format("passes {} bytes as {}, but saved {} bytes", given.bytes, label, saved.bytes));
  if (const std::string other = describe_other_form(saved.form, given.form, label); !other.empty())
    refuse(other);
  if (given.is_decomposed() && saved.element_bytes != given.element_bytes) {
    refuse(fmt::format("passes elements of {} bytes as {}, but saved elements of {}",
                       given.element_bytes, label, saved.element_bytes));
  }
  if (is_other_structure(saved.tag, given.tag))
    refuse(fmt::format("passes {} as {}, but saved {}", given.tag, label, saved.tag));
}

}  // namespace

GivenParts describe_arrays(std::string_view call, std::span<const std::span<std::byte>> arrays,
                           std::span<const ArrayForm> forms, std::span<const ArrayName> names,
                           int ranks) {
  for (const auto& [count, what] : {std::pair(forms.size(), "forms"), {names.size(), "names"}}) {
    if (count == 0 || count == arrays.size()) continue;
    throw Error(Code::invalid_argument,
                fmt::format("{}: {} arrays have {} {}", call, arrays.size(), count, what));
  }
  GivenParts all(arrays.size());
  std::uint64_t room = kMostBytes;
  std::set<std::string_view> taken;
  std::map<const GridBox*, std::uint64_t> layouts;
  for (std::size_t index = 0; index < arrays.size(); ++index) {
    const ArrayForm form = forms.empty() ? ArrayForm{} : forms[index];
    const ArrayName name = names.empty() ? ArrayName{} : names[index];
    const std::size_t bytes = arrays[index].size();
    GivenPart& given = all[index];
    given = {{bytes, saved_form_of(form), std::string(name.name.substr(0, kLongestName))},
             arrays[index],
             saved_form_of(form)};
    const auto subject = [&] { return fmt::format("{}: {}", call, label_of(all, index)); };
    const auto reject = [&](std::string_view why) {
      throw Error(Code::invalid_argument, fmt::format("{} {}", subject(), why));
    };
    if (given.array.data() == nullptr && bytes != 0) reject("is null");
    if (bytes != 0 && is_device_memory(given.array.data())) reject(kOnDevice);
    if (bytes > room)
      reject(fmt::format("has the impossible size of {} bytes", static_cast<std::int64_t>(bytes)));
    room -= bytes;
    if (name.name.data() == nullptr && name.decomposition == nullptr) continue;

    if (name.name.empty() || name.name.size() > kLongestName)
      reject(fmt::format("needs a name of 1 to {} characters", kLongestName));
    if (!taken.insert(name.name).second) reject("is given twice");
    given.part.tag = form.tag.name();
    given.part.element_bytes = name.element_bytes;
    if (name.decomposition == nullptr) continue;
    if (const int members = name.decomposition->team().size(); members != ranks) {
      reject(fmt::format(
          "has a decomposition over {} of the job's {} ranks. Make it over the world, with an "
          "empty box for the others",
          members, ranks));
    }
    place_on_grid(given, name, subject());
    const auto [layout, is_new] = layouts.try_emplace(name.decomposition->boxes().data());
    if (is_new) layout->second = layout_of(*name.decomposition);
    given.part.layout = layout->second;
  }
  return all;
}

std::uint64_t hash_of_shape(const Part& part) {
  std::vector<std::uint64_t> extents = part.form.extents;
  std::erase(extents, 1);
  return extents.size() > 1 ? disk::checksum_of(std::as_bytes(std::span(extents))) : 0;
}

bool lies_as_saved(const Part& saved, const GivenPart& given) {
  const std::vector<Patch>& patches = given.part.patches;
  return saved.box == given.part.box &&
         std::ranges::mismatch(patches, saved.patches).in1 == patches.end();
}

bool are_all_named(const GivenParts& given) {
  return std::ranges::all_of(given, &Part::has_name, &GivenPart::part);
}

std::string label_of(const GivenParts& given, std::size_t index) {
  const Part& part = given[index].part;
  return part.has_name() ? fmt::format("array '{}'", part.name)
                         : fmt::format("array {} of {}", index + 1, given.size());
}

std::vector<Signature> list_signatures(const GivenParts& given, bool with_values) {
  std::vector<Signature> signatures;
  for (const GivenPart& each : given) {
    const Part& part = each.part;
    if (!part.has_name()) continue;
    std::uint64_t form = hash_of(hash_text(part.name), part.form.type.kind, part.form.type.bits,
                                 part.layout, each.has_idle_ranks ? 0 : part.layers,
                                 part.is_decomposed() ? part.element_bytes : part.bytes);
    if (!each.has_idle_ranks) form = hash_of(form, hash_of_shape(part));
    const bool has_values = with_values && !part.is_decomposed();
    signatures.push_back({part.name, form, has_values ? disk::checksum_of(each.array) : 0});
  }
  return signatures;
}

std::vector<Part> match_parts(const std::vector<Part>& saved, GivenParts& given) {
  if (std::ranges::none_of(saved, &Part::has_name) && saved.size() == given.size()) {
    for (GivenPart& each : given) each = {{each.array.size(), each.whole_form}, each.array};
  }
  std::map<std::string_view, const Part*> by_name;
  std::vector<const Part*> unnamed;
  for (const Part& part : saved) {
    part.has_name() ? void(by_name[part.name] = &part) : unnamed.push_back(&part);
  }
  std::vector<const Part*> found(given.size());
  std::size_t passed = 0;  // Without a name.
  for (std::size_t index = 0; index < given.size(); ++index) {
    const Part& part = given[index].part;
    if (!part.has_name()) {
      if (passed++ < unnamed.size()) found[index] = unnamed[passed - 1];
    } else if (const auto entry = by_name.extract(part.name)) {
      found[index] = entry.mapped();
    } else {
      refuse(fmt::format("passes array '{}', which was not saved", part.name));
    }
  }
  if (!by_name.empty())
    refuse(fmt::format("passes no array '{}', which was saved", by_name.begin()->first));
  if (passed != unnamed.size()) {
    refuse(fmt::format("passes {} array{}{}, but saved {}", passed, passed == 1 ? "" : "s",
                       passed == given.size() ? "" : " without a name", unnamed.size()));
  }
  std::vector<Part> matched;
  for (std::size_t index = 0; index < given.size(); ++index) {
    require_fit(*found[index], given[index].part, label_of(given, index));
    matched.push_back(*found[index]);
  }
  return matched;
}

}  // namespace landfall
