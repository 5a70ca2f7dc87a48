#include "checkpoint/watched_cout.hpp"

#include <cerrno>
#include <cstring>
#include <ext/stdio_filebuf.h>
#include <iostream>
#include <typeinfo>

namespace landfall {
namespace {

/// A class of a program that was built with -fno-rtti has none, and would crash a dynamic_cast.
bool has_type(const void* object) {
  return object != nullptr && (*static_cast<const void* const* const*>(object))[-1] != nullptr;
}

/// The stream's own buffer takes on this type, since a program may keep its address, or cast it to
/// get the descriptor. So this has no members.
template <class Char>
class WatchedBuffer final : public __gnu_cxx::stdio_filebuf<Char> {
 public:
  using Base = __gnu_cxx::stdio_filebuf<Char>;
  using typename Base::int_type;

  static void watch(std::basic_ostream<Char>& stream) {
    if (only != nullptr || !has_type(stream.rdbuf())) return;
    auto* const own = dynamic_cast<Base*>(stream.rdbuf());
    if (own == nullptr || typeid(*own) != typeid(Base) || own->file() != stdout) return;
    static_assert(sizeof(WatchedBuffer) == sizeof(Base));
    const WatchedBuffer sample;
    std::memcpy(static_cast<void*>(own), static_cast<const void*>(&sample), sizeof(void*));
    only = stream.rdbuf();
    // What has failed before the watch is still in the buffer, and may fail again.
    if (stream.bad()) only->pubsync();
  }

  static int lost_error(const std::basic_ostream<Char>& stream) {
    if (only == nullptr || stream.rdbuf() != only) return 0;
    if (!stream.bad()) error = 0;
    return error;
  }

 protected:
  std::streamsize xsputn(const Char* text, std::streamsize count) override {
    const std::streamsize taken = Base::xsputn(text, count);
    if (taken != count) note_failure();
    return taken;
  }

  /// A flush comes here too.
  int_type overflow(int_type letter) override {
    const int_type result = Base::overflow(letter);
    if (result == std::char_traits<Char>::eof()) note_failure();
    return result;
  }

 private:
  static void note_failure() { error = errno != 0 ? errno : EIO; }

  static inline std::basic_streambuf<Char>* only = nullptr;
  static inline int error = 0;
};

}  // namespace

void watch_cout() {
  WatchedBuffer<char>::watch(std::cout);
  WatchedBuffer<wchar_t>::watch(std::wcout);
}

int lost_cout_error() {
  const int error = WatchedBuffer<char>::lost_error(std::cout);
  return error != 0 ? error : WatchedBuffer<wchar_t>::lost_error(std::wcout);
}

}  // namespace landfall
