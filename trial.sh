#!/bin/bash
# Lanes, their share of the blocks, their flight and their spinning, on nodes with cores of their own.
export LANDFALL_PREFIX=$PWD/inst LANDFALL_DRIVER=lanes APART=1 MTU=9000
for cell in "16 2 16 524288 10" "8 4 8 8192 200" "8 4 16 65536 12" "4 8 16 8192 20" "8 4 16 8192 40 --malloc"; do
  set -- $cell; all=$1; shift; printf '%s:' "$*"
  for v in "" "LANDFALL_LANES=$all" "LANDFALL_LANES=$all LF_DEAL=1" "LANDFALL_LANES=$all LF_DEAL=1 LF_SPIN=0" "LANDFALL_LANES=$all LF_DEAL=1 LF_FLIGHT=$((all*256)) LF_PEERS=1"; do
    printf ' %.3g' "$(env $v timeout 30 ../shared/peers/run landfall "$@" 2>/dev/null | grep -oP '"p50_ms": *\K[0-9.]+')"
  done; echo
done
