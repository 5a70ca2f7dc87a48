# Usage: awk -f layers.awk docs/architecture.md SOURCE...
# Prints each #include that breaks the layering, and fails if there is one.

function complain(why) {
  print FILENAME ":" FNR ": " why
  failed = 1
}

# The first column of the table under "Layers" lists the folders from the top down.
NR == FNR {
  if (/^## /) in_table = /^## Layers/
  if (!in_table || !/^\| `/) next
  split($0, columns, "|")
  count = split(columns[2], words, "`")
  for (i = 2; i <= count; i += 2) {
    gsub(/^src\/|\/$/, "", words[i])
    depth[words[i]] = ++layers
  }
  next
}

FNR == 1 {
  split(FILENAME, parts, "/")
  from = parts[1] == "src" ? parts[2] : parts[1]
  if (parts[1] == "src" && !(from in depth)) complain("the table of layers lacks src/" from)
}

/^#include / {
  header = substr($2, 2, length($2) - 2)
  # The transport's system calls stand in the socket and its pipe, which its protocol logic must not use.
  if (from ~ /^(collective|rma|failure|vote|transport)$/ && FILENAME !~ /\/(udp_socket|page_pipe)\./ &&
      header ~ /^(base\/(clock|waiting)\.hpp|thread|poll\.h|sys\/socket\.h|.*\/(udp_socket|page_pipe)\.hpp)$/) {
    complain(from " must own no clock, thread or socket, but includes " header)
  }
  to = substr(header, 1, index(header, "/") - 1)
  if (!(to in depth) || to == from) next
  if (from ~ /^(include|examples|brinewave)$/ ||
      (from ~ /^(bindings|bench)$/ && to !~ /^(settings|base)$/)) {
    complain(from " must reach the library through include/, but includes " header)
  } else if (depth[to] < depth[from]) {
    complain(from " lies below " to ", but includes " header)
  }
}

END { exit failed }
