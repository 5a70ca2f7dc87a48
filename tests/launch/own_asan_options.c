/* A program that sets its own defaults for AddressSanitizer. */

/* NOLINTNEXTLINE(readability-identifier-naming,bugprone-reserved-identifier): ASan chose it. */
__attribute__((visibility("default"))) const char* __asan_default_options(void) {
  return "detect_leaks=0";
}

int main(void) { return 0; }
