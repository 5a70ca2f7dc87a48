#!/usr/bin/env bash
# Kills a rank of the checkpoint example, restarts the job, and expects an unbroken run's result.
# Usage: checkpoint_restart_test.sh BIN_DIRECTORY
set -euxo pipefail
bin=$1
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

model() {
  "$bin/landfall" run --nodes 2 --ranks-per-node 2 -- "$bin/example-checkpoint-restart" "$@"
}

expected=$(model "$work/unbroken" | grep '^result')

if errors=$(model "$work/broken" 27 2>&1); then
  echo "the job succeeded although a rank was killed" >&2
  exit 1
fi
[[ $(grep -c '^rank_died (rank 3)' <<<"$errors") == 3 ]]

for ranks in 2 6; do
  if errors=$("$bin/landfall" run --nodes $ranks -- "$bin/example-checkpoint-restart" \
    "$work/broken" 2>&1); then
    echo "$ranks ranks took the checkpoint of 4" >&2
    exit 1
  fi
  [[ $errors == *"written by 4 ranks, but this job has $ranks"* ]]
done

[[ $(model "$work/broken") == "starting after step 20"$'\n'"$expected" ]]

: >"$work/broken/step-50.rank-2"
errors=$(model "$work/broken" 2>&1) && exit 1
[[ $errors == *"cannot read $work/broken/step-50.rank-2"* ]]
