#include "checkpoint/fortran_images.hpp"

#include <dlfcn.h>
#include <link.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <csignal>
#include <future>
#include <mutex>
#include <optional>
#include <span>
#include <thread>

#include "base/elf_object.hpp"
#include "base/scope_exit.hpp"
#include "checkpoint/file_symbols.hpp"

// A program that has libgfortran linked into it exports what this library names, and a plugin with
// a shared libgfortran then calls that. So name only this obsolete function, which does nothing.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming): libgfortran's name.
extern "C" [[gnu::weak]] void _gfortran_st_wait(void*);

namespace landfall {
namespace {

using namespace std::chrono_literals;

/// Visits objects until `visit` returns true. None is unmapped meanwhile. This does not take the
/// lock that the loader holds while constructors run.
void visit_objects(std::function<bool(const dl_phdr_info&)> visit) {
  const auto call = [](dl_phdr_info* object, std::size_t, void* visitor) {
    return (*static_cast<decltype(visit)*>(visitor))(*object) ? 1 : 0;
  };
  ::dl_iterate_phdr(call, &visit);
}

/// Not with memmem, since a sanitizer would object to the gaps between constants.
[[gnu::no_sanitize("address", "thread")]] bool contains(const char* bytes, std::size_t size,
                                                        const char* text, std::size_t length) {
  for (std::size_t at = 0; at + length <= size; ++at) {
    std::size_t same = 0;
    while (same < length && bytes[at + same] == text[same]) ++same;
    if (same == length) return true;
  }
  return false;
}

/// Stripping removes symbols, but not the text of an error in the code for the tree of units.
bool has_code_for_units(const dl_phdr_info& info) {
  const ElfObject object(info);
  // That code makes a locale. Few others do, so few have their constants read.
  bool uses_locales = false;
  object.for_each_import([&](const std::uintptr_t&, std::string_view name, bool) {
    uses_locales |= name == "newlocale" || name == "freelocale";
  });
  static constexpr std::string_view kText = "insert(): Duplicate key found!";
  if (!uses_locales || object.contains(kText.data())) return false;
  return std::ranges::any_of(std::span(info.dlpi_phdr, info.dlpi_phnum), [&](const auto& segment) {
    return segment.p_type == PT_LOAD && (segment.p_flags & (PF_R | PF_W)) == PF_R &&
           contains(reinterpret_cast<const char*>(info.dlpi_addr + segment.p_vaddr),
                    segment.p_filesz, kText.data(), kText.size());
  });
}

std::optional<FortranImage> image_of(const dl_phdr_info& info) {
  const ElfObject object(info);
  const bool exports_it = object.definition("_gfortran_st_wait") != nullptr ||
                          object.definition("_gfortran_st_write") != nullptr;
  if (!exports_it && !has_code_for_units(info)) return std::nullopt;

  FortranImage image;
  image.path = info.dlpi_name;
  image.object = info;
  for (const auto& segment : std::span(info.dlpi_phdr, info.dlpi_phnum)) {
    if (segment.p_type != PT_LOAD) continue;
    const std::uint64_t start = info.dlpi_addr + segment.p_vaddr;
    if (image.addresses.bytes == 0) image.addresses.offset = start;
    image.addresses.bytes = start + segment.p_memsz - image.addresses.offset;
    image.variables.push_back({start + segment.p_filesz, segment.p_memsz - segment.p_filesz});
  }
  constexpr std::array kStatements{FortranImage::kInquire, FortranImage::kFlush};
  for (const std::string_view name : kStatements) {
    if (const auto* symbol = object.definition(name))
      image.functions.emplace(name, object.address_of(*symbol));
  }
  if (image.functions.size() < kStatements.size()) {
    constexpr std::array kAll{FortranImage::kInquire,        FortranImage::kFlush,
                              FortranImage::kFindUnit,       FortranImage::kUnlockUnit,
                              FortranImage::kFlushLine,      FortranImage::kFlushBuffered,
                              FortranImage::kFlushUnbuffered};
    image.functions.merge(functions_in_file(info, kAll));
  }
  return image;
}

/// Grows whenever an object is loaded or unloaded.
std::uint64_t loader_changes() {
  std::uint64_t changes = 0;
  visit_objects([&](const dl_phdr_info& first) {
    changes = first.dlpi_adds + first.dlpi_subs;
    return true;
  });
  return changes;
}

/// Runs `work` while no object is mapped or unmapped.
void with_objects_fixed(const std::function<void()>& work) {
  visit_objects([&](const dl_phdr_info&) {
    work();
    return true;
  });
}

/// It searches again only if an object has been loaded or unloaded.
std::vector<FortranImage> current_images() {
  struct Known {
    std::mutex mutex;
    std::uint64_t changes = 0;
    std::vector<FortranImage> images;
  };
  static Known& known = *new Known;  // An exit handler may take a checkpoint.
  std::vector<FortranImage> images;
  with_objects_fixed([&] {
    const std::scoped_lock lock(known.mutex);
    if (known.changes != loader_changes()) {
      known.images.clear();
      visit_objects([&](const dl_phdr_info& object) {
        if (auto image = image_of(object)) known.images.push_back(std::move(*image));
        return false;
      });
      known.changes = loader_changes();
    }
    images = known.images;
  });
  return images;
}

/// The loader never unloads the program, or the object that this library's reference is bound to.
bool stays_loaded(const FortranImage& image) {
  return image.path.empty() ||
         overlap({reinterpret_cast<std::uintptr_t>(_gfortran_st_wait), 1}, image.addresses);
}

/// Keeps a library loaded, if the loader answers. A thread of its own asks, since a constructor
/// holds the loader's lock, and may be waiting for the checkpoint.
class Hold {
 public:
  enum class Outcome { held, unloaded, no_answer };

  explicit Hold(const std::string& path) {
    if (unanswered > 0) return;  // Only the first checkpoint within a constructor waits.
    std::promise<bool> holds;
    std::promise<void> has_closed;
    std::future<bool> answer = holds.get_future();
    closed_ = has_closed.get_future();
    sigset_t all;
    sigset_t mask;
    ::sigfillset(&all);
    ::pthread_sigmask(SIG_SETMASK, &all, &mask);
    const ScopeExit unblocks([&] { ::pthread_sigmask(SIG_SETMASK, &mask, nullptr); });
    try {
      thread_ =
          std::thread(hold, path, std::move(holds), release_.get_future(), std::move(has_closed));
    } catch (const std::system_error&) {
      return;
    }
    // A loader that makes progress is not waiting for this thread.
    for (std::uint64_t changes = 0; changes != loader_changes();) {
      changes = loader_changes();
      if (answer.wait_for(kPatience) != std::future_status::ready) continue;
      outcome_ = answer.get() ? Outcome::held : Outcome::unloaded;
      return;
    }
    ++unanswered;
  }
  Hold(const Hold&) = delete;
  Hold& operator=(const Hold&) = delete;
  ~Hold() {
    if (!thread_.joinable()) return;
    const bool is_late = outcome_ == Outcome::no_answer;
    release_.set_value(is_late);
    // The program's next dlclose should unload the library.
    const bool has_ended = !is_late && closed_.wait_for(kPatience) == std::future_status::ready;
    has_ended ? thread_.join() : thread_.detach();
  }

  Outcome outcome() const { return outcome_; }

 private:
  static constexpr auto kPatience = 1s;
  static inline std::atomic<int> unanswered = 0;

  static void hold(const std::string& path, std::promise<bool> holds, std::future<bool> released,
                   std::promise<void> has_closed) {
    void* const handle = ::dlopen(path.c_str(), RTLD_LAZY | RTLD_NOLOAD);
    holds.set_value(handle != nullptr);
    if (const bool was_late = released.get(); was_late) --unanswered;
    if (handle != nullptr) ::dlclose(handle);
    has_closed.set_value();
  }

  std::promise<bool> release_;
  std::future<void> closed_;
  std::thread thread_;
  Outcome outcome_ = Outcome::no_answer;
};

/// The word that names the destructor which runs first, or null.
const std::uintptr_t* find_first_destructor(const dl_phdr_info& object) {
  std::uintptr_t start = 0;
  std::uintptr_t bytes = 0;
  for (const auto& segment : std::span(object.dlpi_phdr, object.dlpi_phnum)) {
    if (segment.p_type != PT_DYNAMIC) continue;
    const auto* entry = reinterpret_cast<const Elf64_Dyn*>(object.dlpi_addr + segment.p_vaddr);
    for (; entry->d_tag != DT_NULL; ++entry) {
      if (entry->d_tag == DT_FINI_ARRAY) start = object.dlpi_addr + entry->d_un.d_ptr;
      if (entry->d_tag == DT_FINI_ARRAYSZ) bytes = entry->d_un.d_val;
    }
  }
  return bytes == 0 ? nullptr : reinterpret_cast<const std::uintptr_t*>(start + bytes) - 1;
}

std::mutex destructors_turn;
std::atomic<std::uintptr_t> held_destructor;

void await_turn_and_destroy() {
  const auto destroy = reinterpret_cast<void (*)()>(held_destructor.load());
  { const std::scoped_lock lock(destructors_turn); }
  destroy();
}

}  // namespace

DestructorsHeldBack::DestructorsHeldBack(const FortranImage& image)
    : image_(image), lock_(destructors_turn), first_(find_first_destructor(image.object)) {
  if (first_ == nullptr) return;
  held_destructor = *first_;
  ElfObject(image.object)
      .overwrite(*first_, reinterpret_cast<std::uintptr_t>(&await_turn_and_destroy));
}

DestructorsHeldBack::~DestructorsHeldBack() {
  if (first_ != nullptr) ElfObject(image_.object).overwrite(*first_, held_destructor);
}

std::vector<FortranImage> lasting_fortran_images() {
  std::vector<FortranImage> images = current_images();
  std::erase_if(images, std::not_fn(stays_loaded));
  return images;
}

void for_each_fortran_image(const std::function<void(const FortranImage&, bool)>& visit) {
  // NOLINTNEXTLINE(clang-analyzer-cplusplus.NewDeleteLeaks): it misreads std::promise.
  for (const FortranImage& found : current_images()) {
    if (stays_loaded(found)) {
      visit(found, true);
      continue;
    }
    const Hold hold(found.path);
    const bool is_held = hold.outcome() == Hold::Outcome::held;
    // It may have been unloaded since it was found, and loaded again elsewhere.
    const auto visit_current = [&] {
      for (const FortranImage& image : current_images()) {
        if (image.path == found.path) visit(image, is_held);
      }
    };
    if (is_held) visit_current();
    // This keeps it mapped, but a loader that was only slow may yet run its destructors.
    if (hold.outcome() == Hold::Outcome::no_answer) with_objects_fixed(visit_current);
  }
}

}  // namespace landfall
