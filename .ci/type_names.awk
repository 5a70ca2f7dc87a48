# Reports two types with one name in one namespace. The linker would silently take one's
# destructor, or its vector's, for both.

FNR == 1 { depth = 0 }
/^namespace .*\{$/ { spaces[++depth] = $2 == "{" ? FILENAME : $2 }
/^\}  \/\/ namespace/ { --depth }
/^(class|struct|enum class) .*(\{|\};)$/ && !/^(class|struct) [A-Za-z_:]*</ {
  name = $0
  gsub(/^(enum )?(class|struct) |alignas\([^)]*\) |LANDFALL_API |\[\[[^]]*\]\] /, "", name)
  sub(/ .*/, "", name)
  for (level = depth; level > 0; --level) name = spaces[level] "::" name
  if (name in homes && homes[name] != FILENAME) {
    printf "%s:%d: %s is also defined in %s\n", FILENAME, FNR, name, homes[name]
    failed = 1
  }
  homes[name] = FILENAME
}
END { exit failed }
