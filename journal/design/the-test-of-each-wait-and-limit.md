# The test of each wait and limit

The manual's tables of waits and shared limits each had a column of test names, which a reader without the code couldn't use. They are kept here, with the whole table of waits, as they stood for release 0.5. Each test plays the worst case of its row.

| [The bound on a round](../../docs/promises.md#the-bound-on-a-round) | Test |
|---|---|
| Six honest votes, which travel at once | `a_vote_for_2000_new_relays_takes_under_a_kilobyte_and_its_peers_rebuild_it`, `random_opinions_on_25_000_relays_take_under_four_bytes_each` |
| The uploads in them that haven't spread | `full_shares_of_the_dearest_certificates_spread_through_junk_by_the_cut` |
| The first leader's view | `three_bad_leaders_take_all_their_time_though_every_relay_uploads` |
| A good view, and **six signatures** | `two_that_are_refused_the_liars_votes_sign_with_the_rest_and_fetch_the_document_through_junk` |
| Choosing the signatures | `a_follower_waits_three_graces_for_the_leaders_signature_block` |

These are all the states in which an authority waits, and what ends each once six honest ones are connected and the liars are silent. The next cut also ends every wait of a round.

| It waits for | That ends by | Test |
|---|---|---|
| A link | Dialling four times a second, also beside a silent connection or a held handshake | `a_connection_that_falls_silent_is_replaced_and_its_message_delivered`, `a_proxy_that_holds_connections_through_a_partition_delays_the_heal_by_two_seconds` |
| Five peers' clocks, or word from any peer | A ping each second | `it_votes_only_once_five_peers_have_told_the_time`, `one_that_had_heard_no_peer_for_three_pings_votes_once_one_answers` |
| Witnesses to a step of its clock | Three peers whose clocks ran on, or a document of the new time | `one_of_the_last_six_goes_on_after_a_pause_at_whose_end_its_peers_all_restarted` |
| The end of a round that it sits out, or that is void | The next cut | `the_next_cut_ends_a_round_that_all_six_have_forgotten_at_one_step` |
| Five peers to catch up from | Asking each second | `it_asks_the_silent_each_second_and_on_a_new_link_and_the_incomplete_after_two_views` |
| Six votes on one parent | A leader that takes the newest, or the deadline | `six_of_whom_some_vote_on_a_hidden_document_are_on_time_after_two_silent_leaders` |
| A vote, upload or document that it lacks | Asking each holder again, at least every 8 s | `a_silent_peer_is_asked_again_after_one_two_four_and_then_every_eight_seconds` |
| Six that hold the votes, a proposal, or six prepares, commits or signatures | Repeats each second, and the view's timer | `a_round_ends_though_every_message_of_one_step_was_lost`, `a_round_ends_though_all_six_restart_while_they_wait_at_one_step` |
| Five ready peers with no newer document, before it commits or stamps | Their next answers to its pings. A peer answers the last again once it is ready | `it_commits_only_once_five_peers_have_answered_their_own_pings_within_a_period` |
| Six requests for one view | Joining three, or asking for a later view | `when_six_have_gone_on_and_no_view_begins_it_asks_for_the_next_or_the_third_highest` |
| The leader's choice of signatures | Three graces | `a_follower_waits_three_graces_for_the_leaders_signature_block` |
| Releases, before it votes in the old committee | Four graces, from six members' word or from a skew after the cut | `the_old_committee_votes_two_skews_late_in_a_period_whose_handover_has_not_started` |
| Six releases, once it has pledged | Peers following the six confirmations, which come with each ping | `a_handover_that_one_or_two_of_the_last_six_have_released_loses_no_period` |
| The fate of a pledge from before a voiding | A true document, or six denials | `a_pledge_on_the_true_time_that_only_void_documents_led_to_costs_no_vote` |
| An upload's probe, acceptances, share or stamps | A refusal after 10 s | `without_a_quorum_an_upload_is_refused_after_ten_seconds` |

Six peers aren't enough to end the rest. Going on could lose data or sign a wrong list, or it can't sign at all.

| It waits for | That ends by | Test |
|---|---|---|
| A sixth peer, when it is lost or its leaver is dead | That peer, or its operator's order to go on | `the_operator_can_have_it_go_on_with_five_peers_but_only_once` |
| Every fallback, when no peer has a document or too few have kept their memory | Their answers | `authorities_that_all_come_back_old_build_on_the_list_of_a_fallback_that_was_silent` |
| Peers to back a lapsed document, when it knows of a higher hand-over and the sixth is the newcomer | A seventh | `it_keeps_a_doubted_document_and_takes_it_once_it_is_backed` |
| Witnesses to a step, when its peers' clocks were all set anew too | A restart | `control_it_goes_on_after_that_pause_once_it_is_restarted` |
| A round that it entered ahead of time | That round's date, or voiding | `a_round_that_it_entered_ahead_of_time_is_forgotten_once_it_is_void` |
| A document that it can take, on the other of two chains | Voiding | `they_publish_again_once_the_document_that_passed_over_it_is_void` |
| Its seat, which another host has taken | A restart | `a_running_host_gives_way_to_one_that_started_later_until_it_is_restarted` |
| A good signing key | A new key | `one_without_a_good_key_votes_in_the_open_round_once_it_is_given_one` |
| A merge version that it can't run | An upgrade | `no_period_is_missed_while_the_merge_version_moves_up_down_and_up_again` |
| A disk that refuses writes | A repeated write that succeeds | `each_alert_appears_on_the_page_and_a_mended_fault_leaves_it` |

| [Shared limits](../../docs/limits.md) | Test |
|---|---|
| Uploads open | `two_hundred_ranges_that_keep_uploads_open_leave_room_for_another` |
| Those of them that need probes | `fifteen_ranges_of_silent_newcomers_leave_a_probe_for_another_and_listed_relays_need_none` |
| Further probes, for listed relays | `a_listed_relay_can_move_while_25_ranges_post_silent_newcomers` |
| Its *quota*: descriptors passed on between two documents | `a_hundred_ranges_leave_room_in_the_quota_and_an_address_gets_a_256th_of_that`, `an_upload_that_finds_no_quorum_is_charged_once` |
| The reserve in that quota | `a_listed_relays_new_key_and_its_retirement_have_a_reserve` |
| New relays between two documents | `an_origin_takes_500_newcomers_between_documents_and_16_of_them_from_an_address` |
| Retirements of unlisted keys between two documents | `an_origin_takes_16_retirements_of_unlisted_keys_and_one_of_them_from_an_address` |
| Its *window*: the descriptors in batches under way | `a_short_upload_goes_before_the_long_ones_of_other_ranges_and_addresses_take_turns` |
| The first place in that window's queue | `a_flood_of_150_ranges_keeps_out_no_long_retirement` |
| What its peers will stamp for it | `ranges_that_come_one_after_another_do_not_use_up_an_origins_share`, `an_origin_goes_by_the_peer_that_has_given_back_the_least` |
| New revisions, and uploads that change nothing, between two documents | `a_key_says_again_what_is_listed_in_16_descriptors_between_documents` |
| Descriptors passed on between two documents | `an_origin_passes_on_32768_descriptors_between_documents_or_four_for_each_entry` |
| Retirements of unlisted keys among them | `each_peer_has_room_of_its_own_for_48_retirements_of_unlisted_keys` |
| Descriptors waiting for probes | `an_origin_has_16384_descriptors_waiting_for_probes_at_a_peer` |
| Uploads accepted and not yet certified | `only_the_certificate_of_that_very_upload_frees_its_origins_share` |
| Its *share of stamps*: the bytes of its uploads that we stamp | `an_origins_share_shrinks_as_the_cut_nears_and_the_rest_is_stamped_for_the_next_period`, `a_restart_gives_an_origin_no_new_share` |
| New relays stamped for one cut | `a_thousand_newcomers_of_one_origin_are_stamped_for_one_cut` |
| Uploads stamped between two documents that are listed already | `an_origin_has_no_more_listed_uploads_stamped_between_documents_than_its_quota` |
| Certificates waiting for that share | `two_mebibytes_of_an_origins_certificates_wait_for_its_share` |
| Stamps that we hold back for it | `the_last_256_stamps_of_an_origin_are_held_back` |
| Certificates that we fetch because it told us of their uploads | `a_peer_has_four_times_an_origins_share_fetched_from_it` |
| The uploads that it tells us of: its *roll* | `a_peer_that_tells_of_what_does_not_exist_holds_up_no_other` |
| Uploads that we recover from it as we catch up without being lost, and that fewer than three peers name | `of_what_only_two_peers_name_it_recovers_a_share_from_each` |
| The link | `junk_that_fills_all_three_of_each_liars_lanes_costs_no_view` |
| The protocol's thread, and so signature checks | `a_costly_flood_gets_no_more_time_than_another_busy_source` |
| A message | `each_kind_of_message_has_a_limit_on_its_size`, `a_message_past_the_limit_closes_the_link_before_it_is_read` |
| Messages read and not yet handled | `a_flood_waits_in_the_network_and_holds_up_no_other_lane` |
| Messages to send | `a_peer_that_never_acknowledges_holds_bounded_memory` |
| Messages kept | `only_a_seats_latest_vote_is_kept`, `of_messages_for_a_later_round_a_peers_last_of_each_kind_is_kept` |
| Votes that come as bits, and that we rebuild from the roll | `one_brief_of_a_peer_is_expanded_in_a_view` |
| Merges | `a_lying_leader_causes_one_merge_however_many_proposals_it_sends` |
| Documents decoded | `a_peer_that_sends_a_useless_document_is_asked_for_no_other_in_four_views` |
| A peer's document, while six are voting on ours or the next isn't yet overdue | `while_six_vote_on_its_document_a_peers_word_alone_makes_it_expand_no_huge_one` |
| Answers | `a_peer_draws_one_copy_of_a_huge_vote_each_grace_and_not_on_the_rounds_lane`, `only_a_member_is_told_what_it_holds_and_once_a_grace` |
| Messages that we repeat when it reconnects | `a_peer_that_keeps_hanging_up_is_sent_its_vote_once_a_second` |
| Things asked for | `one_peer_is_asked_for_4096_things_at_once` |
| Proofs of lying | `one_proof_a_period_is_kept_against_an_authority_and_eight_in_all` |
| Lookups of host names | `a_silent_name_is_looked_up_once_however_many_ask_and_delays_no_other` |
| Handshakes | `idle_strangers_keep_no_peer_out` |
| Connections, long polls among them | `one_address_cannot_close_the_port_with_requests_that_wait_on_the_server`, `a_pool_keeps_its_place_against_any_number_of_ranges` |
| The link | `a_range_that_floods_in_any_class_takes_nothing_from_a_wave`, `one_host_with_tiny_pulls_does_not_take_every_place` |
| The processor | `one_range_cannot_take_all_the_key_agreements_for_pulls`, `one_address_may_have_a_long_line_and_another_range_passes_it` |
| The line of questions | `the_line_ends_at_half_a_minute` |
| Clients that watch for a late list | `one_range_has_half_of_the_watches_at_most` |
| Questions that wait for a turn or for a delta to be built | `one_range_has_half_of_the_seats_at_most`, `questions_that_wait_for_a_build_leave_room_for_another_range` |
| Opened questions that are remembered for repairs | `a_repair_passes_the_line_even_seconds_after_its_reply` |
| A pull's hold on its body | `a_pull_that_is_renewed_for_ever_ends_after_ten_minutes` |
| A pull's place in the queue | `a_pull_that_never_ends_does_not_keep_the_front_of_the_queue` |
| An authority's page, status, metrics, evidence and log | `twenty_ranges_that_flood_leave_room_for_another_and_for_a_neighbour`, in the authority's `allowance` |
| Agents' questions that an authority passes on | `questions_go_on_only_to_members_and_only_so_many_to_each`, in the authority's tests |
| A range's budget for changes | `a_former_tenant_spends_nothing_of_its_range_but_may_say_that_it_has_left` |
| The whole list | `a_hundred_wide_ranges_that_share_a_long_policy_leave_room_for_a_newcomer`, `four_hundred_wide_ranges_leave_room_for_a_newcomer` |
| Retired keys remembered | `throwaway_keys_do_not_push_out_a_retired_one_that_served` |
| The link, for following | `followers_go_first_even_from_the_range_of_a_flood` |
| Replies to unproved datagrams | `forged_datagrams_starve_no_stream_and_are_told_to_use_one` |
| The queue for proved questions | `one_range_cannot_fill_the_queue_of_proved_questions` |
| Refusals by datagram, and answers to probes | `a_flood_of_probes_leaves_room_to_refuse_three_times_what_the_link_serves` |
| Old documents being sent as text | `four_ranges_that_read_slowly_cannot_keep_all_the_slots_for_old_texts` |
