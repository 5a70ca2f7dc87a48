# Checks the simulator: each bug goes into copies of the files that it concerns, and the simulator
# that is linked with those copies must report a broken promise. The library never sees them.

# plant(NAME CAUGHT_AS regex SUITES name... EDITS file find replace [file find replace]...)
function(plant name)
  cmake_parse_arguments(PARSE_ARGV 1 ARG "" CAUGHT_AS "SUITES;EDITS")
  add_executable(planted_${name})
  set_target_properties(planted_${name} PROPERTIES
                        RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
  # The copies define every symbol of their originals, so the linker leaves those in the archives.
  target_link_libraries(planted_${name} PRIVATE simulator simulator_main)
  target_include_directories(planted_${name} PRIVATE .)
  target_compile_options(planted_${name} PRIVATE -Wno-unused)
  while(ARG_EDITS)
    list(POP_FRONT ARG_EDITS file find replace)
    set(source ${PROJECT_SOURCE_DIR}/src/${file})
    set(copy ${CMAKE_CURRENT_BINARY_DIR}/${name}/${file})
    add_custom_command(OUTPUT ${copy} DEPENDS ${source} plant.cmake VERBATIM
      COMMAND ${CMAKE_COMMAND} -DSOURCE=${source} -DCOPY=${copy} "-DFIND=${find}"
              "-DREPLACE=${replace}" -P ${CMAKE_CURRENT_SOURCE_DIR}/plant.cmake)
    target_sources(planted_${name} PRIVATE ${copy})
  endwhile()
  add_test(NAME planted.${name}
           COMMAND planted_${name} ${ARG_SUITES} --count 1000 --jobs 1 --stop-after 1)
  set_tests_properties(planted.${name} PROPERTIES
                       PASS_REGULAR_EXPRESSION "VIOLATION ${ARG_CAUGHT_AS}" LABELS "sim;no-tsan" TIMEOUT 300)
endfunction()

plant(vote_before_the_last_block CAUGHT_AS "P[15]" SUITES weather EDITS
      collective/step.cpp "transfer_->is_complete() &&" "")

plant(vote_before_the_last_entry CAUGHT_AS P5 SUITES weather EDITS
      collective/step.cpp "(all_entered_ || may_vote_early())" "true")

plant(enters_before_its_flush CAUGHT_AS "P[135]" SUITES weather EDITS
      collective/step.cpp "started && parts_.is_flushed(mark_)" "started")

plant(write_to_another_steps_region CAUGHT_AS "P[125]" SUITES weather EDITS
      transport/udp/udp_endpoint.cpp "from.receive(datagram, arrival)"
      "planted::write_to_stranger(steps_, from, datagram), from.receive(datagram, arrival)"
      collective/rank_mover.cpp "landed_ += bytes.size()" "landed_ += planted::is_stray ? 0 : bytes.size()"
      rma/order_reader.cpp "if (std::exchange(unreported_," "if (!planted::is_stray && std::exchange(unreported_,")

plant(resend_after_commit CAUGHT_AS "P[12]" SUITES stalled_lanes EDITS
      transport/udp/connection.cpp "if (closing == Closing::commit) return on_delivered(piece), true"
      "if (closing == Closing::commit) return update(queue, [&] { queue.on_acknowledged(cost_of(piece))@SEMICOLON@ }), piece.queue = nullptr, false")

plant(buffers_return_before_lanes_confirm CAUGHT_AS "P[12]" SUITES stalled_lanes EDITS
      rma/order_writer.cpp "if (all_lanes_are_done()) return true" "return true")

plant(no_question_about_the_verdict CAUGHT_AS P6 SUITES faults EDITS
      failure/control.cpp "join(ledger_.undecided())" "join({})")

plant(only_the_last_commit_is_kept CAUGHT_AS P6 SUITES late_decisions EDITS
      vote/vote_log.cpp "&& !node_.has_halted())" ")")

plant(tellers_log_is_not_read CAUGHT_AS P6 SUITES pencils EDITS
      vote/vote_log.cpp "read_log(queues.tellers_log," "read_log(queues.vote_log,")

plant(large_blocks_have_no_mover CAUGHT_AS "P[15]" SUITES large_pencils EDITS
      collective/transfer.cpp "!schedule.has_both_drivers()" "true")

plant(vote_after_the_halt CAUGHT_AS "P[1456]" SUITES faults EDITS
      vote/vote_log.cpp "return !node_.has_halted()" "return true"
      runtime/progress.cpp "  if (node_.has_halted()) {" "  if (node_.has_halted() && (steps_.settle(), false)) {")

plant(fence_does_nothing CAUGHT_AS P3 SUITES weather EDITS
      rma/one_sided.cpp "follows_fence = target.has_new_fence ||" "follows_fence = false &&")

plant(duplicates_written_again CAUGHT_AS P3 SUITES weather EDITS
      transport/udp/connection.cpp "socket_.counts.duplicates.add()"
      "header.kind == Kind::put && header.address.region == 0 ? socket_.handler.serve(*this, piece) : void()")

plant(resend_from_reused_source CAUGHT_AS P3 SUITES weather EDITS
      rma/one_sided.cpp "std::memcpy(queues_.data_of(*request)"
      "planted::stage_and_remember(queues_.data_of(*request)"
      transport/udp/connection_turn.cpp "socket_.counts.resent.add()"
      "piece.kind == Kind::put ? planted::reread_source(piece.data.data()) : void()")

plant(success_after_timeout CAUGHT_AS "P[156]" SUITES faults EDITS
      failure/control.cpp "agreement_.decisions()" "planted::presume_committed(ledger_.undecided())")

# More, for the promises and mechanisms that those leave alone.

plant(no_verdict CAUGHT_AS P6 SUITES faults EDITS
      failure/control.cpp "agreement_.decisions()" "std::vector<VoteMessage>()")

plant(lanes_outlive_the_error CAUGHT_AS P4 SUITES faults EDITS
      engine/lane.cpp "halted_ = true" "halted_ = false")

plant(signal_overtakes CAUGHT_AS P3 SUITES weather EDITS
      rma/one_sided.cpp "(follows_fence || is_signal)" "follows_fence")

plant(fence_passes_a_get CAUGHT_AS P3 SUITES weather EDITS
      transport/send_queue.cpp "from.open_reads != 0" "false")

plant(source_is_given_back_early CAUGHT_AS P3 SUITES weather EDITS
      rma/one_sided.cpp "/*request*/, const Open& open) { return open.serial == operation"
      "request, const Open& open) { return request.opcode != Opcode::write && open.serial == operation")

plant(load_passes_a_put CAUGHT_AS P3 SUITES weather EDITS
      rma/one_sided.cpp "|| targets_[target].open != 0" "")

plant(small_piece_is_passed CAUGHT_AS P3 SUITES weather EDITS
      transport/udp/connection_turn.cpp "piece.address.target == earlier.address.target" "false")

plant(entry_wakes_nobody CAUGHT_AS P7 SUITES weather EDITS
      collective/slots.cpp "if (Bell* bell = bell_of(index)) node_.waker.wake_rank(*bell)" "bell_of(index)")

# The lease and the failure agreement.

plant(lease_never_runs_out CAUGHT_AS P4 SUITES in_turn EDITS
      failure/node_lease.cpp "return age_of(date_of_proof(node)) -" "return Duration{} -")

plant(node_takes_its_own_word CAUGHT_AS P4 SUITES in_turn EDITS
      failure/node_lease.cpp "if (node_.job.nodes == 1) proofs_[0] = std::max(proofs_[0],"
      "proofs_[node_.index] = std::max(clock_.now(),")

plant(deaf_node_seems_alive CAUGHT_AS P4 SUITES in_turn EDITS
      failure/vitals.cpp "if (node_.job.nodes != 1) intersect(hearing_)" "")

plant(outages_in_turn_are_forgiven CAUGHT_AS P4 SUITES in_turn EDITS
      failure/vitals.cpp "since = back_by" "since = {}")

plant(late_copy_renews_the_lease CAUGHT_AS P4 SUITES echoes EDITS
      failure/node_lease.cpp "head.sign_of_life," "head.sign_of_life + (clock_.now() - head.sent.job),")

plant(own_cut_ages_the_others CAUGHT_AS P7 SUITES staggered EDITS
      failure/node_lease.cpp "echoed_.since(proofs_[node])" "clock_.now() - proofs_[node]")

plant(respite_goes_unused CAUGHT_AS P7 SUITES short_respites EDITS
      failure/node_lease.cpp "if (victim_heard_ || allowance_ != Duration{} ||" "if (true ||")

plant(queue_is_silence CAUGHT_AS P7 SUITES slow_port EDITS
      failure/overload.cpp "if (longest != Duration{}) on_late(longest)" "")

plant(engine_counts_a_suspension CAUGHT_AS P7 SUITES suspension EDITS
      failure/vitals.cpp "bool counts = counts_alone" "bool counts = true")

plant(verdict_waits_for_nobody CAUGHT_AS P6 SUITES slow_verdict EDITS
      failure/failure_agreement.cpp "!verdict_.stands() && !is_left_out_" "false")

plant(minority_counts_as_agreed CAUGHT_AS "P6 among agreed nodes" SUITES overlaps EDITS
      failure/failure_agreement.cpp "is_majority && !follows_hearsay" "backers.any()")

plant(agreed_without_witnesses CAUGHT_AS "P6 among agreed nodes" SUITES overlaps EDITS
      failure/failure_agreement.cpp "is_majority && !follows_hearsay"
      "2 * static_cast<int>(verdict_.state.members.count()) > nodes_")

plant(verdict_ends_by_the_clock CAUGHT_AS P6 SUITES long_confirmation EDITS
      failure/control.cpp "if (!agreement_.raised()) return false" "return false")

plant(latecomer_holds_up_the_verdict CAUGHT_AS P4 SUITES latest_echo EDITS
      failure/control.cpp "is_latecomer_ |= " "is_latecomer_ &= ")

plant(verdict_lingers_past_the_deadline CAUGHT_AS P4 SUITES returning_engine EDITS
      failure/control.cpp "agreement_.is_final()" "false")

plant(dead_link_goes_unnoticed CAUGHT_AS P4 SUITES faults EDITS
      failure/diagnosis.cpp "!lease_.shows_dead_link(wait, limit_)" "true")

plant(farewell_never_needs_its_link CAUGHT_AS P4 SUITES dropped_plan EDITS
      vote/inboxes.cpp "if (is_unawaited_farewell(*vote))" "if (vote->is_farewell())")

plant(cancel_needs_its_link CAUGHT_AS P7 SUITES dropped_plan EDITS
      transport/udp/connection_probes.cpp "return piece.kind == Kind::cancel" "return false")

plant(small_probe_proves_a_link CAUGHT_AS P4 SUITES narrow_link EDITS
      transport/udp/path.cpp "(header.flags & kFullProbe) != 0" "true")

# One-sided calls on a step's buffers, and packed copies.

plant(blocks_pass_earlier_puts CAUGHT_AS "P[15]" SUITES entangled EDITS
      collective/step.cpp "(all_entered_ || !schedule_->awaits_entry())" "true")

plant(packs_before_earlier_puts CAUGHT_AS "P[15]" SUITES entangled EDITS
      collective/schedule.cpp "sends_symmetric_ && send_.copy_bytes() != 0" "false")

plant(neighbour_reads_before_the_packing CAUGHT_AS "P[15]" SUITES entangled EDITS
      collective/transfer.cpp "slot->packs_late &&" "false &&")

plant(lands_on_blocks_yet_to_be_sent CAUGHT_AS "P[15]" SUITES entangled EDITS
      collective/schedule.cpp "packs_(may_overwrite_send())" "packs_(false)")
# AddressSanitizer stops at the overlapping copy, before a judge can see the result.
set_property(TEST planted.lands_on_blocks_yet_to_be_sent APPEND PROPERTY LABELS no-sanitizer)

plant(never_unpacks CAUGHT_AS "P[15]" SUITES entangled EDITS
      collective/transfer.cpp "schedule_.receive().copy_bytes() != 0" "false")

# Parts that leave before their step is started.

plant(halo_keeps_one_copy CAUGHT_AS "P[17]" SUITES halos EDITS
      grid/halo_exchange.cpp "step % 2 * half_" "0")

plant(halo_is_freed_before_it_arrives CAUGHT_AS "P[147]" SUITES halos EDITS
      grid/halo_exchange.cpp "if (moves_blocks() ||" "if (")

plant(sends_more_than_is_ready CAUGHT_AS "P[15]" SUITES ready EDITS
      collective/step.cpp "leaving_ = ready_" "leaving_ = {ready_.done * 2 + 1, ready_.all * 2}")

plant(early_part_is_not_copied CAUGHT_AS "P[15]" SUITES ready EDITS
      collective/schedule.cpp "  pack(done, part)" "  done = send_.copy_bytes()")

# Memory that returns to its owner, and steps that are cancelled.

plant(resending_lane_is_not_awaited CAUGHT_AS "P2: a lane reads" SUITES stalled_lanes EDITS
      engine/lane.cpp "if (resends_) status_.resends.store(1)" "")

plant(lane_resends_on_an_old_look CAUGHT_AS "P2: a lane reads" SUITES stalled_lanes EDITS
      engine/lane.cpp "has_orders_ |= orders_.carry_out_orders()" "")

plant(cancel_returns_like_a_commit CAUGHT_AS "P[12]" SUITES stalled_lanes EDITS
      rma/order_writer.cpp "kind == BlockOrder::Kind::commit && written_" "written_")

plant(small_grant_is_not_told CAUGHT_AS "nothing moved" SUITES prompt EDITS
      transport/udp/credit.cpp "std::max(gain, kTrainCost)" "gain")

# The rings of a fabric.

plant(ring_is_written_before_it_is_read CAUGHT_AS "rings: .* writes over" SUITES fabric EDITS
      transport/fabric/ring_writer.cpp "std::min(returned(), oldest)" "std::max(oldest, next() ? next()->position : end_)")

plant(mirror_is_reused_before_it_is_sent CAUGHT_AS "rings: .* had yet to read" SUITES fabric EDITS
      transport/fabric/ring_writer.cpp "std::min(returned(), oldest)" "0 * oldest + returned()")

plant(late_write_of_a_card_is_believed CAUGHT_AS "P[1235]" SUITES spoilt_rings EDITS
      transport/udp/wire.cpp "extend(seed_for(node, thread), bytes.first(size).subspan(sizeof header.crc)) == header.crc" "true")

# Ordinary memory.

plant(eager_data_is_freed_before_it_lands CAUGHT_AS "P[15]" SUITES lent_pages EDITS
      rma/ordinary_blocks.cpp "!overlap(extent_of(bytes), extent_of(borrowed_))" "false")
# AddressSanitizer stops at the read, before a judge can see the result.
set_property(TEST planted.eager_data_is_freed_before_it_lands APPEND PROPERTY LABELS no-sanitizer)

plant(rows_begin_too_early CAUGHT_AS "P[15]" SUITES lent_pages EDITS
      collective/packing.cpp "address + part.origin, part.first * unit_" "address + part.origin, 0")

plant(neighbours_get_no_copy CAUGHT_AS "P[15]" SUITES lent_pages EDITS
      collective/schedule.cpp "if (packs_late()) return" "if (packs_late() || pages.bytes() != 0) return")

plant(heartbeats_on_one_card CAUGHT_AS P7 SUITES failing_cards EDITS
      transport/udp/egress.cpp "rail < all.rails()" "rail < 1")

plant(resend_on_the_same_card CAUGHT_AS "P[47]" SUITES failing_cards EDITS
      transport/udp/rail_balancer.cpp "return best" "return last")
