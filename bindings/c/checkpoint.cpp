// Checkpoints.

#include <algorithm>
#include <stdexcept>
#include <string>
#include <utility>
#include <vector>

#include "handles.hpp"

using landfall::c::guarded;
using landfall::c::required;
using landfall::c::unwrap;

namespace {

thread_local bool is_caller_fortran = false;

template <class... Arguments>
std::function<void(Arguments...)> hook_of(int (*hook)(void*, Arguments...), void* context) {
  if (hook == nullptr) return {};
  return [=](Arguments... arguments) {
    if (const int result = hook(context, arguments...); result != 0)
      throw std::runtime_error("it returned " + std::to_string(result));
  };
}

template <class Byte>
std::vector<std::span<Byte>> spans_of(const lf_array* arrays, size_t count) {
  if (count > 0) required(arrays, "arrays");
  std::vector<std::span<Byte>> spans;
  for (const lf_array& array : std::span(arrays, count)) {
    spans.emplace_back(static_cast<Byte*>(array.data), array.bytes);
  }
  return spans;
}

std::vector<landfall::ArrayForm> forms_of(const lf_array_form* given, size_t count) {
  std::vector<landfall::ArrayForm> forms;
  for (const lf_array_form& form : std::span(given, given != nullptr ? count : 0)) {
    if (form.dimensions > std::size(form.extents))
      throw landfall::Error(landfall::Code::invalid_argument, "a form has over 16 dimensions");
    forms.push_back({landfall::Tag(form.tag != nullptr ? form.tag : ""),
                     std::span(form.extents).first(form.dimensions)});
  }
  return forms;
}

template <class Byte>
struct NamedArrays {
  NamedArrays(const lf_named_array* given, size_t count) {
    if (count > 0) required(given, "arrays");
    for (const auto& [name, decomposition, array, form] : std::span(given, count)) {
      bytes.emplace_back(static_cast<Byte*>(array.data), array.bytes);
      forms.push_back(form != nullptr ? forms_of(form, 1)[0] : landfall::ArrayForm{});
      if (array.tag != nullptr) forms.back().tag = landfall::Tag(array.tag);
      landfall::ArrayName& named = names.emplace_back();
      if (name != nullptr) named.name = name;
      named.element_bytes = array.element_bytes;
      if (decomposition == nullptr) continue;
      named.decomposition = &unwrap(decomposition);
      named.storage = landfall::c::to_grid_array(array, *named.decomposition).storage;
    }
  }

  std::vector<std::span<Byte>> bytes;
  std::vector<landfall::ArrayForm> forms;
  std::vector<landfall::ArrayName> names;
};

void note_language() {
  using landfall::detail::Language;
  landfall::detail::note_caller(std::exchange(is_caller_fortran, false) ? Language::fortran
                                                                        : Language::c);
}

lf_status restore_by(uint64_t* step, bool* restored, const auto& restore) {
  return guarded([&] {
    required(step, "step");
    const std::optional<uint64_t> saved = restore();
    *step = saved.value_or(*step);
    if (restored != nullptr) *restored = saved.has_value();
  });
}

}  // namespace

lf_status lf_checkpoint_forms(lf_job* job, uint64_t step, const lf_array* arrays,
                              const lf_array_form* forms, size_t count) {
  note_language();
  return guarded([&] {
    unwrap(job).checkpoint_bytes(step, spans_of<const std::byte>(arrays, count),
                                 forms_of(forms, count));
  });
}

lf_status lf_restore_forms(lf_job* job, uint64_t* step, const lf_array* arrays,
                           const lf_array_form* forms, size_t count, bool* restored) {
  return restore_by(step, restored, [&] {
    return unwrap(job).restore_bytes(spans_of<std::byte>(arrays, count), forms_of(forms, count));
  });
}

lf_status lf_checkpoint_named(lf_job* job, uint64_t step, const lf_named_array* arrays,
                              size_t count) {
  note_language();
  return guarded([&] {
    const NamedArrays<const std::byte> given(arrays, count);
    unwrap(job).checkpoint_bytes(step, given.bytes, given.forms, given.names);
  });
}

lf_status lf_restore_named(lf_job* job, uint64_t* step, const lf_named_array* arrays, size_t count,
                           bool* restored) {
  return restore_by(step, restored, [&] {
    const NamedArrays<std::byte> given(arrays, count);
    return unwrap(job).restore_bytes(given.bytes, given.forms, given.names);
  });
}

lf_status lf_checkpoint(lf_job* job, uint64_t step, const lf_array* arrays, size_t count) {
  return lf_checkpoint_forms(job, step, arrays, nullptr, count);
}

lf_status lf_restore(lf_job* job, uint64_t* step, const lf_array* arrays, size_t count,
                     bool* restored) {
  return lf_restore_forms(job, step, arrays, nullptr, count, restored);
}

lf_status lf_saved_sizes(lf_job* job, size_t* bytes, size_t room, size_t* count) {
  return guarded([&] {
    if (room > 0) required(bytes, "bytes");
    const std::vector<size_t> sizes = unwrap(job).saved_sizes();
    std::copy_n(sizes.begin(), std::min(room, sizes.size()), bytes);
    if (count != nullptr) *count = sizes.size();
  });
}

lf_status lf_step_on_disk(lf_job* job, uint64_t* step, bool* found) {
  return guarded([&] {
    required(step, "step");
    const auto newest = unwrap(job).step_on_disk();
    *step = newest.value_or(*step);
    if (found != nullptr) *found = newest.has_value();
  });
}

lf_status lf_wait_for_disk(lf_job* job, bool* on_disk) {
  return guarded([&] {
    required(on_disk, "on_disk");
    *on_disk = unwrap(job).wait_for_disk();
  });
}

lf_status lf_mark_unfinished(lf_job* job) {
  return guarded([&] { unwrap(job).mark_unfinished(); });
}

lf_status lf_should_stop(lf_job* job, bool* stops, double reserve_seconds) {
  return guarded([&] {
    required(stops, "stops");
    *stops = unwrap(job).should_stop(std::chrono::duration<double>(reserve_seconds));
  });
}

lf_status lf_register_output(lf_job* job, FILE* stream) {
  return guarded([&] { unwrap(job).register_output(stream); });
}

lf_status lf_register_output_fd(lf_job* job, int descriptor) {
  return guarded([&] { unwrap(job).register_output(descriptor); });
}

lf_status lf_register_output_path(lf_job* job, const char* path, int (*flush)(void* context),
                                  int (*seek)(void* context, uint64_t position), void* context) {
  return guarded([&] {
    unwrap(job).register_output(&required(path, "path"), hook_of(flush, context),
                                hook_of(seek, context));
  });
}

lf_status lf_register_uncut_output(lf_job* job, const char* path, int (*flush)(void* context),
                                   void* context) {
  return guarded(
      [&] { unwrap(job).register_uncut_output(&required(path, "path"), hook_of(flush, context)); });
}

lf_status lf_rename_output(lf_job* job, const char* from, const char* to) {
  return guarded([&] { unwrap(job).rename_output(&required(from, "from"), &required(to, "to")); });
}

lf_status lf_remove_output(lf_job* job, const char* path) {
  return guarded([&] { unwrap(job).remove_output(&required(path, "path")); });
}

lf_status lf_waive_output(lf_job* job, const char* path) {
  return guarded([&] { unwrap(job).waive_output(&required(path, "path")); });
}

void lf_note_fortran_caller(void) { is_caller_fortran = true; }

lf_status lf_before_checkpoint(lf_job* job, int (*hook)(void* context), void* context,
                               uint64_t* id) {
  return guarded([&] {
    required(hook, "hook");
    const landfall::HookId added = unwrap(job).before_checkpoint(hook_of(hook, context));
    if (id != nullptr) *id = static_cast<uint64_t>(added);
  });
}

lf_status lf_remove_hook(lf_job* job, uint64_t id) {
  return guarded([&] { unwrap(job).remove_hook(landfall::HookId{id}); });
}
