#include "checkpoint/watched_cout.hpp"

#include <cerrno>
#include <ext/stdio_filebuf.h>
#include <iostream>

namespace landfall {
namespace {

/// A class of a program that was built with -fno-rtti has none, and would crash a dynamic_cast.
bool has_type(const void* object) {
  return object != nullptr && (*static_cast<const void* const* const*>(object))[-1] != nullptr;
}

template <class Char>
class WatchedBuffer final : public std::basic_streambuf<Char> {
 public:
  using Stream = std::basic_ostream<Char>;
  using Traits = std::char_traits<Char>;
  using typename std::basic_streambuf<Char>::int_type;

  static void watch(Stream& stream) {
    if (only != nullptr || !has_type(stream.rdbuf())) return;
    auto* const own = dynamic_cast<__gnu_cxx::stdio_filebuf<Char>*>(stream.rdbuf());
    if (own == nullptr || own->file() != stdout) return;
    only = new WatchedBuffer(*own);
    (stream.*&Access::set_rdbuf)(only);
    // What has failed before the watch is still in the buffer, and may fail again.
    if (stream.bad()) only->pubsync();
  }

  static int lost_error(const Stream& stream) {
    if (only == nullptr || stream.rdbuf() != only) return 0;
    if (!stream.bad()) only->error_ = 0;
    return only->error_;
  }

 protected:
  std::streamsize xsputn(const Char* text, std::streamsize count) override {
    const std::streamsize taken = inner_.sputn(text, count);
    if (taken != count) note_failure();
    return taken;
  }

  int_type overflow(int_type letter) override {
    if (letter == Traits::eof()) return Traits::not_eof(letter);
    const auto result = inner_.sputc(Traits::to_char_type(letter));
    if (result == Traits::eof()) note_failure();
    return result;
  }

  int sync() override {
    const int result = inner_.pubsync();
    if (result != 0) note_failure();
    return result;
  }

  std::streampos seekoff(std::streamoff offset, std::ios::seekdir from,
                         std::ios::openmode which) override {
    return inner_.pubseekoff(offset, from, which);
  }
  std::streampos seekpos(std::streampos place, std::ios::openmode which) override {
    return inner_.pubseekpos(place, which);
  }
  void imbue(const std::locale& locale) override { inner_.pubimbue(locale); }

 private:
  /// rdbuf() would clear the stream's state.
  struct Access : Stream {
    using Stream::set_rdbuf;
  };

  explicit WatchedBuffer(std::basic_streambuf<Char>& inner) : inner_(inner) {}

  void note_failure() { error_ = errno != 0 ? errno : EIO; }

  static inline WatchedBuffer* only = nullptr;  ///< Never destroyed, like the stream.
  std::basic_streambuf<Char>& inner_;
  int error_ = 0;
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
