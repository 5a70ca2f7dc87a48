#include <sys/mman.h>

#include <algorithm>
#include <chrono>
#include <cstdio>

#include "checksum.cpp"
using namespace landfall;
double now() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch())
             .count() *
         1e9;
}
volatile uint32_t sink;
int main(int c, char** v) {
  size_t N = 256 << 20;
  auto* m = (std::byte*)mmap(0, N + (1 << 20), 3,
                             (c > 1 ? MAP_PRIVATE : MAP_SHARED) | MAP_ANONYMOUS, -1, 0);
  madvise(m, N, MADV_HUGEPAGE);
  for (size_t i = 0; i < N; i += 8) *(size_t*)(m + i) = i * 0x9e3779b97f4a7c15u;
  for (int n = 0; n < 3000; n++)
    if (extend_crc(n, {m + n % 7, (size_t)n}) != extend_by_library(n, {m + n % 7, (size_t)n})) {
      printf("BAD %d\n", n);
      return 1;
    }
  auto T = [&](const char* n, int R, int per, auto f) {
    double b = 1e18;
    for (int k = 0; k < 9; k++) {
      double t = now();
      for (int i = 0; i < R; i++) f(i);
      b = std::min(b, now() - t);
    }
    printf("%-28s %.0f ns\n", n, b / R / per);
  };
  for (size_t n : {1376, 8192}) {
    T("isal warm", 20000, 1, [&](int i) {
      sink = extend_by_library(extend_by_library(i, {m + 4, 92}), {m + 128, n});
    });
    T("own warm", 20000, 1, [&](int i) { sink = extend_crc(i, {m + 4, 92}, {m + 128, n}); });
    T("isal warm one", 20000, 1, [&](int i) { sink = extend_by_library(i, {m + 4, 92 + n}); });
  }
  uint64_t s = 1;
  auto blk = [&] {
    s = s * 6364136223846793005u + 1;
    return m + (s >> 33) % (N / 8192) * 8192;
  };

  T("isal contiguous", 2000, 7, [&](int) {
    auto p = blk();
    for (int j = 0; j < 7; j++) sink = extend_by_library(0, {p + j * 8192, 8192});
  });
  for (long d : {0, 2048, 4096, 8192}) {
    T("own inline pf", 2000, 7, [&](int) {
      auto p = blk();
      for (int i = 0; i < d; i += 64) __builtin_prefetch(p + i, 0, 2);
      for (int j = 0; j < 7; j++) {
        PF = j < 6 ? d : 0;
        sink = extend_crc(0, {p + j * 8192, 8192});
      }
    });
  }
  for (size_t ch : {1024, 2048, 4096, 8192})
    for (size_t d : {4096, 8192}) {
      char n[40];
      sprintf(n, "isal chunk %zu d %zu", ch, d);
      T(n, 2000, 7, [&](int) {
        auto p = blk();
        size_t f = 0;
        uint32_t c = 0;
        for (size_t a = 0; a < 7 * 8192; a += ch) {
          for (; f < std::min<size_t>(a + ch + d, 7 * 8192); f += 64)
            __builtin_prefetch(p + f, 0, 2);
          c = extend_by_library(c, {p + a, ch});
        }
        sink = c;
      });
    }
  PF = 0;
  T("stream only", 2000, 7, [&](int) {
    for (int j = 0; j < 7; j++) {
      auto p = blk();
      for (int i = 0; i < 8192; i += 64)
        _mm512_stream_si512((__m512i*)(p + i), _mm512_loadu_si512(m + j * 8192 + i));
    }
  });
  T("crc, stream", 2000, 7, [&](int) {
    for (int j = 0; j < 7; j++) {
      auto p = blk();
      sink = extend_by_library(0, {m + j * 8192, 8192});
      for (int i = 0; i < 8192; i += 64)
        _mm512_stream_si512((__m512i*)(p + i), _mm512_loadu_si512(m + j * 8192 + i));
    }
  });
  T("crc all, stream all", 2000, 7, [&](int) {
    for (int j = 0; j < 7; j++) sink = extend_by_library(0, {m + j * 8192, 8192});
    for (int j = 0; j < 7; j++) {
      auto p = blk();
      for (int i = 0; i < 8192; i += 64)
        _mm512_stream_si512((__m512i*)(p + i), _mm512_loadu_si512(m + j * 8192 + i));
    }
  });
  T("fused", 2000, 7, [&](int) {
    for (int j = 0; j < 7; j++) {
      ST = blk() - (m + j * 8192);
      sink = extend_crc(0, {m + j * 8192, 8192});
    }
  });
  for (size_t n : {8192, 1376})
    for (size_t h : {64, 96, 128}) {
      char nm[40];
      sprintf(nm, "movsb %zu hdr %zu", n, h);
      T(nm, 2000, 7, [&](int) {
        auto d = m + (1 << 20);
        for (size_t a = 0; a + n <= 57800; a += n) {
          d += h;
          auto s = m + a;
          size_t c = n;
          asm volatile("rep movsb" : "+D"(d), "+S"(s), "+c"(c)::"memory");
        }
      });
    }
  for (size_t h : {0, 32, 8})
    T("movsb whole", 2000, 7, [&](int) {
      auto d = m + (1 << 20) + 256 + h;
      auto s = m;
      size_t c = 57344;
      asm volatile("rep movsb" : "+D"(d), "+S"(s), "+c"(c)::"memory");
    });
}