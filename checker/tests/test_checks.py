"""Each check catches a doctored history, and lets the nearest honest one pass."""

from dataclasses import replace
from itertools import combinations
from random import Random

import pytest
from sample import NAMES, Sample, sha256

from judge.availability import Availability, is_in_a_quorum
from judge.history import read_history

RIVAL = sha256("another list")


def test_a_good_history_passes_every_promise(run: Sample) -> None:
    assert [finding.verdict for finding in run.judge().values()][:5] == ["pass"] * 5
    assert run.failures() == set()


def test_an_empty_history_passes_nothing(run: Sample) -> None:
    run.events.clear()
    assert "pass" not in {finding.verdict for finding in run.judge().values()}


@pytest.mark.parametrize(("honest", "words"), [(4, "two documents with a quorum"), (1, "different bodies")])
def test_liars_are_added_to_a_candidate_that_they_never_signed(run: Sample, honest: int, words: str) -> None:
    run.liars = NAMES[7:]
    run.sign(3, RIVAL, range(honest))
    assert words in run.judge()["one-list"].examples[0]


def test_liars_may_sign_anything_and_forged_signatures_count_for_nothing(run: Sample) -> None:
    run.liars = NAMES[7:]
    run.sign(3, RIVAL, range(7, 9))
    for seat in range(6):
        line = run.line(seat, 3, run.digests[3])
        run.add(run.cut(3), NAMES[8], "signature", period=3, digest=RIVAL, line=line)
    assert run.failures() == set()


@pytest.mark.parametrize(("seats", "failures"), [(5, {"one-list", "on-time", "caches"}), (6, set())])
def test_a_document_needs_six_signatures(run: Sample, seats: int, failures: set[str]) -> None:
    run.publish(4, run.body(4), range(seats))
    assert run.failures() == failures


def test_a_client_may_not_accept_five_signatures_from_a_liar(run: Sample) -> None:
    run.liars = NAMES[8:]
    file = run.serve(NAMES[8], 4, run.body(4), range(5))
    assert run.failures() == set()
    run.refresh(4, file, source=NAMES[8])
    assert run.failures() == {"one-list", "exact-bytes"}


@pytest.mark.parametrize(("late_ms", "failures"), [(0, set()), (1, {"on-time"})])
def test_every_connected_authority_serves_by_the_deadline(
    run: Sample, late_ms: int, failures: set[str]
) -> None:
    run.find(event="served", node=NAMES[4], period=4)[0]["time_ms"] = run.network.deadline_ms(4) + late_ms
    assert run.failures() == failures


@pytest.mark.parametrize(
    ("count", "kind", "fields", "due"),
    [
        (3, "kill", {}, True),
        (4, "kill", {}, False),
        (9, "flood", {}, True),
        (3, "partition", {"peers": NAMES[3:]}, True),
        (4, "partition", {"peers": NAMES[4:]}, False),
        (4, "partition", {"peers": NAMES[8:]}, True),
        (4, "delay", {"peers": NAMES[4:], "by_ms": 250}, True),
        (4, "delay", {"peers": NAMES[4:], "by_ms": 251}, False),
        (4, "clock", {"by_ms": -2000}, True),
        (4, "clock", {"by_ms": 86_400_000}, True),
        (4, "throttle", {"bits_per_second": 1_000_000}, True),
        (4, "throttle", {"bits_per_second": 0}, False),
        (4, "slow-disk", {"by_ms": 1500}, True),
        (4, "slow-disk", {"by_ms": 1501}, False),
    ],
)
def test_only_the_lack_of_six_connected_authorities_excuses_a_period(
    run: Sample, count: int, kind: str, fields: dict[str, object], due: bool
) -> None:
    run.unpublish(4)
    run.in_use(4, 3)
    run.fault(NAMES[:count], kind, run.cut(4), run.cut(5), **fields)
    assert ("on-time" in run.failures()) == due


@pytest.mark.parametrize(
    ("before_ms", "journal", "due"), [(3000, "lost", False), (3001, "lost", True), (1, "kept", True)]
)
def test_an_authority_that_must_sit_out_is_down(run: Sample, before_ms: int, journal: str, due: bool) -> None:
    run.unpublish(4)
    run.remove(event="vote", period=4)
    run.restart(NAMES[:4], run.cut(4) - before_ms, journal, "kept")
    assert ("on-time" in run.failures()) == due


@pytest.mark.parametrize(("before_ms", "due"), [(1200, False), (1201, True)])
def test_nobody_sits_out_for_a_start_over_three_skews_before_the_cut(
    run: Sample, before_ms: int, due: bool
) -> None:
    """At 12 s a period and with a fast clock, the allowances add up to 1,300 ms."""
    network = replace(run.network, period_ms=12_000)
    cut_ms = network.cut_ms(4)
    run.events.clear()
    run.fault(NAMES[8:], "clock", cut_ms - 5000, cut_ms + 5000, by_ms=400)
    run.restart(NAMES[8:], cut_ms - 4000, "kept", "kept")
    run.restart(NAMES[:4], cut_ms - before_ms, "lost", "kept")
    run.write()
    availability = Availability(replace(read_history(run.folder), network=network), 1)
    assert bool(availability.connected(4, cut_ms, network.deadline_ms(4))) == due


@pytest.mark.parametrize(
    ("lost", "down", "before_ms", "due"),
    [(4, 0, 6001, True), (2, 1, 16_000, True), (2, 2, 30_000, False), (1, 3, 30_000, False)],
)
def test_one_that_lost_its_disk_is_down_until_it_has_had_six_peers_or_all_eight(
    run: Sample, lost: int, down: int, before_ms: int, due: bool
) -> None:
    run.unpublish(4)
    run.remove(event="vote", period=4)
    run.fault(NAMES[9 - down :], "silence", run.cut(4) - 31_000, run.cut(5))
    run.restart(NAMES[:lost], run.cut(4) - before_ms, "lost", "empty")
    assert ("on-time" in run.failures()) == due


@pytest.mark.parametrize(("before_ms", "due"), [(16_000, True), (15_999, False)])
def test_six_peers_end_a_loss_after_ten_seconds_and_three_skews(run: Sample, before_ms: int, due: bool) -> None:
    run.unpublish(4)
    run.remove(event="vote", period=4)
    run.fault(NAMES[7:], "silence", run.cut(4) - 31_000, run.cut(5))
    run.fault(NAMES[6:7], "silence", run.cut(4) + 10, run.cut(5))
    run.restart(NAMES[:1], run.cut(4) - before_ms, "lost", "empty")
    assert ("on-time" in run.failures()) == due


@pytest.mark.parametrize(("by_ms", "due"), [(-2000, True), (-2001, False)])
def test_a_wrong_clock_excuses_only_those_that_started_with_it(run: Sample, by_ms: int, due: bool) -> None:
    run.unpublish(4)
    run.fault(NAMES[:4], "clock", run.cut(4) - 30_000, run.cut(5), by_ms=by_ms)
    assert "on-time" in run.failures()
    run.restart(NAMES[:4], run.cut(4) - 20_000, "kept", "kept")
    assert ("on-time" in run.failures()) == due


def test_the_skew_is_at_most_ten_seconds(run: Sample) -> None:
    assert [replace(run.network, period_ms=ms).skew_ms for ms in (60_000, 3_600_000)] == [2000, 10_000]


def test_a_round_that_heals_in_time_must_finish(run: Sample) -> None:
    run.unpublish(4)
    run.fault(NAMES[:5], "silence", run.cut(4), run.cut(4) + 17_000)
    assert run.failures() == {"recovery"}


@pytest.mark.parametrize(("view", "allowed_ms"), [(3, 15_000), (4, 57_000)])
@pytest.mark.parametrize(("late_ms", "failures"), [(0, set()), (1, {"recovery"})])
def test_six_that_connect_late_have_a_rounds_length(
    run: Sample, view: int, allowed_ms: int, late_ms: int, failures: set[str]
) -> None:
    run.add(run.cut(4) + 4000, NAMES[0], "decided", period=4, view=view)
    run.fault(NAMES[:5], "silence", run.cut(4), run.cut(4) + 3000)
    run.find(event="served", node=NAMES[4], period=4)[0]["time_ms"] = run.cut(4) + 3000 + allowed_ms + late_ms
    assert run.failures() == failures


def test_six_that_connect_after_another_six_have_parted_are_judged_too(run: Sample) -> None:
    run.fault(NAMES[:3], "silence", run.cut(4), run.cut(4) + 3000)
    run.fault(NAMES[6:], "silence", run.cut(4), run.cut(4) + 20_000)
    run.fault(NAMES[:3], "silence", run.cut(4) + 19_000, run.cut(5))
    assert run.failures() == set()
    run.find(event="served", node=NAMES[8], period=4)[0]["time_ms"] = run.cut(4) + 58_000
    assert run.failures() == {"recovery"}


def test_a_round_must_finish_once_the_lost_have_had_their_wait(run: Sample) -> None:
    run.unpublish(4)
    run.remove(event="vote", period=4)
    run.fault(NAMES[7:], "silence", run.cut(4) - 31_000, run.cut(5))
    run.fault(NAMES[6:7], "silence", run.cut(4) + 7000, run.cut(5))
    run.restart(NAMES[:1], run.cut(4) - 10_000, "lost", "empty")
    assert run.failures() == {"recovery"}


@pytest.mark.parametrize(
    ("voted_ms", "served_ms", "failures"),
    [(4000, 15_001, {"on-time"}), (4001, 19_001, set()), (4001, 19_002, {"recovery"}), (20_000, 26_000, set())],
)
def test_one_that_waited_for_a_sixth_peer_counts_from_its_vote(
    run: Sample, voted_ms: int, served_ms: int, failures: set[str]
) -> None:
    run.fault(NAMES[6:], "silence", run.cut(4) - 31_000, run.cut(5))
    run.restart(NAMES[:1], run.cut(4) - 30_000, "lost", "old")
    run.find(event="vote", node=NAMES[0], period=4)[0]["time_ms"] = run.cut(4) + voted_ms
    for served in run.find(event="served", period=4):
        served["time_ms"] = run.cut(4) + served_ms
    assert run.failures() == failures


def test_a_vote_that_is_sent_again_from_the_journal_ends_no_loss(run: Sample) -> None:
    run.unpublish(4)
    run.fault(NAMES[6:], "silence", run.cut(4) - 31_000, run.cut(5))
    run.restart(NAMES[:1], run.cut(4) + 2000, "kept", "empty")
    run.add(run.cut(4) + 2500, NAMES[0], "vote", period=4)
    assert run.failures() == set()
    run.remove(event="vote", node=NAMES[0], period=4)
    run.add(run.cut(4) + 2500, NAMES[0], "vote", period=4)
    assert run.failures() == {"recovery"}


@pytest.mark.parametrize(("disk", "cause"), [("kept", "a reboot"), ("empty", "a lost disk")])
def test_lists_that_a_proven_wait_excuses_are_counted_apart(run: Sample, disk: str, cause: str) -> None:
    def excused() -> dict[str, int]:
        return {what: count for what, count in run.judge()["on-time"].counts.items() if " for " in what}

    run.fault(NAMES[6:], "silence", run.cut(4) - 31_000, run.cut(5))
    run.restart(NAMES[:1], run.cut(4) - 1000, "lost", disk)
    run.remove(event="vote", node=NAMES[0], period=4)
    assert excused() == {}
    for served in run.find(event="served", period=4):
        served["time_ms"] = run.cut(4) + 17_000
    assert excused() == {f"late for {cause}": 1, f"ms late for {cause}": 2000}
    run.unpublish(4)
    assert excused() == {f"missed for {cause}": 1}
    run.fault(NAMES[5:6], "silence", run.cut(4), run.cut(5))
    assert excused() == {}


def test_a_late_vote_excuses_nothing_once_its_wait_was_over(run: Sample) -> None:
    run.restart(NAMES[:1], run.cut(4) - 30_000, "lost", "old")
    run.fault(NAMES[6:], "silence", run.cut(4), run.cut(5))
    run.find(event="vote", node=NAMES[0], period=4)[0]["time_ms"] = run.cut(4) + 20_000
    run.unpublish(4)
    assert "on-time" in run.failures()


@pytest.mark.parametrize(("pairs", "members"), [(0, 31), (10, 31), (11, 0)])
def test_a_quorum_is_found_among_31_seats(pairs: int, members: int) -> None:
    names = [str(seat) for seat in range(31)]
    broken = [(names[2 * n], names[2 * n + 1]) for n in range(pairs)]
    assert sum(is_in_a_quorum(name, set(names), broken, 21) for name in names) == members


def test_the_search_for_a_quorum_agrees_with_trying_them_all() -> None:
    lot = Random(1)
    for _ in range(200):
        broken = lot.sample(list(combinations(NAMES, 2)), lot.randrange(9))
        sixes = [six for six in combinations(NAMES, 6) if set(broken).isdisjoint(combinations(six, 2))]
        found = {name for name in NAMES if is_in_a_quorum(name, set(NAMES), broken, 6)}
        assert found == {name for six in sixes for name in six}


def test_a_newcomer_that_has_voted_counts_in_its_first_period(run: Sample) -> None:
    run.fault(NAMES[1:2], "hand-over", run.cut(2) - 1, run.cut(2), seat=NAMES[0], starts=4, epoch=1)
    run.restart(NAMES[:1], run.cut(4) - 20_000, "lost", "empty", "take-over")
    run.fault(NAMES[6:], "silence", run.cut(4) + 500, run.cut(5))
    assert run.judge()["on-time"].counts["periods due"] == 3
    run.remove(event="vote", node=NAMES[0], period=4)
    assert run.judge()["on-time"].counts["periods due"] == 2


@pytest.mark.parametrize(("during", "period"), [(4, 3), (5, None), (3, 4)])
def test_the_list_in_use_is_the_newest_valid_one(run: Sample, during: int, period: int | None) -> None:
    run.in_use(during, period)
    assert run.failures() == {"on-time"}


@pytest.mark.parametrize("revision", [None, 1])
@pytest.mark.parametrize("period", [3, 4])
def test_an_upload_is_in_every_document_from_the_named_one(
    run: Sample, period: int, revision: int | None
) -> None:
    run.publish(period, run.body(period, revision))
    assert f"the document of period {period}" in run.judge()["uploads"].examples[0]


@pytest.mark.parametrize("relay_clock_ms", [-30, 0, 30])
@pytest.mark.parametrize(
    ("after_vote_ms", "voted", "failures"),
    [(-1, 3, {"uploads"}), (0, 3, {"uploads"}), (0, 4, set()), (1, 4, set())],
)
def test_an_upload_is_in_the_next_document_that_its_origin_votes_on_whatever_the_relays_clock(
    run: Sample, after_vote_ms: int, voted: int, relay_clock_ms: int, failures: set[str]
) -> None:
    run.receipt(run.cut(4) + after_vote_ms, 3, listed_from=5, voted=voted, relay_clock_ms=relay_clock_ms)
    assert run.failures() == failures


def test_a_receipt_that_its_origin_did_not_record_fails_the_run(run: Sample) -> None:
    run.remove(event="acknowledged")
    assert "lacks `acknowledged` events" in run.judge()["uploads"].examples[0]


def test_an_upload_for_a_missed_period_is_owed_in_the_next(run: Sample) -> None:
    run.publish(4, run.body(4, revision=1))
    run.unpublish(3)
    assert "period 4 has revision 1" in run.judge()["uploads"].examples[0]


@pytest.mark.parametrize(("idle_since", "failures"), [("81", {"uploads"}), ("80", set())])
def test_a_relay_leaves_only_after_24_idle_documents(run: Sample, idle_since: str, failures: set[str]) -> None:
    run.publish(3, run.body(3, idle=idle_since))
    run.publish(4, run.body(4, revision=None))
    assert run.failures() == failures


@pytest.mark.parametrize(("later", "is_revived"), [(-1, True), (0, True), (1, False)])
def test_only_a_later_revision_brings_a_dropped_relay_back(run: Sample, later: int, is_revived: bool) -> None:
    timed = 1_800_000_000
    run.receipt(run.cut(3) - 20_000, timed, listed_from=3)
    run.publish(3, run.body(3, timed, idle="80"))
    run.publish(4, run.body(4, revision=None))
    run.publish(5, run.body(5, timed + later))
    assert any("revives" in it for it in run.judge()["uploads"].examples) == is_revived


@pytest.mark.parametrize(("disks", "gap_ms", "owed"), [(5, 0, True), (6, 0, False), (9, 2500, True)])
def test_only_six_disks_lost_at_once_excuse_an_upload(run: Sample, disks: int, gap_ms: int, owed: bool) -> None:
    run.receipt(run.cut(4) - 40_000, revision=3, listed_from=4)
    for index, name in enumerate(NAMES[:disks]):
        run.restart([name], run.cut(4) - 30_000 + index * gap_ms, "lost", "empty")
    assert ("uploads" in run.failures()) == owed


def test_an_excused_receipt_is_counted_only_if_it_is_broken(run: Sample) -> None:
    run.receipt(run.cut(4) - 40_000, revision=3, listed_from=4)
    run.restart(NAMES, run.cut(4) - 30_000, "lost", "empty")
    excused = "broken and excused, as no copy need have been left"
    assert run.judge()["uploads"].counts[excused] == 1
    run.publish(4, run.body(4, revision=3))
    assert run.judge()["uploads"].counts[excused] == 0


def test_a_receipt_that_outlives_lost_disks_is_still_followed(run: Sample) -> None:
    run.restart(NAMES, run.cut(3) + 100, "lost", "empty")
    run.publish(4, run.body(4, revision=1))
    assert "uploads" in run.failures()


def test_disks_that_are_lost_after_its_document_excuse_no_receipt(run: Sample) -> None:
    run.publish(3, run.body(3, revision=1))
    run.restart(NAMES[:6], run.cut(3) + 20_000, "lost", "empty")
    assert "uploads" in run.failures()


def test_a_file_from_after_the_last_period_is_compared_with_its_sources(run: Sample) -> None:
    run.refresh(5, RIVAL)
    assert run.failures() == set()
    run.serve("cache1", 5, run.body(5), range(9))
    assert "exact-bytes" in run.failures()


def test_a_client_has_its_own_sources_signatures(run: Sample) -> None:
    file = run.serve(NAMES[0], 4, run.body(4), range(8))
    run.refresh(4, file, source=NAMES[0])
    assert run.failures() == set()
    run.refresh(4, file, source="cache1")
    assert run.failures() == {"exact-bytes"}


def test_a_client_has_bytes_that_were_served(run: Sample) -> None:
    run.refresh(4, RIVAL, source=None)
    assert run.failures() == {"exact-bytes"}


def test_snapshots_alone_do_not_test_deltas(run: Sample) -> None:
    run.find(event="refreshes")[0]["via"] = "snapshot"
    assert run.judge()["exact-bytes"].verdict == "untested"


@pytest.mark.parametrize("held", ["downloaded", "rebuilt", "disk", "memory"])
@pytest.mark.parametrize(("past_ms", "used"), [(1, True), (0, False)])
def test_the_limit_is_exact(run: Sample, held: str, past_ms: int, used: bool) -> None:
    run.use(run.network.limit_ms(2) + past_ms, used, held)
    assert run.failures() == {"expiry"}


def test_a_document_is_not_used_before_it_is_valid(run: Sample) -> None:
    run.use(run.network.valid_after_ms(2) - 1, used=True)
    assert run.failures() == {"expiry"}


def test_only_liars_are_accused(run: Sample) -> None:
    run.add(run.cut(3), NAMES[0], "accused", authority=NAMES[1])
    assert run.failures() == {"accusations"}
    run.liars = [NAMES[1]]
    assert run.judge()["accusations"].verdict == "pass"


def test_a_crash_fails_even_on_a_full_disk(run: Sample) -> None:
    run.fault(NAMES[:1], "crash", run.cut(3), run.cut(3) + 1, status="signal 6")
    assert run.failures() == {"crashes"}
    run.fault(NAMES[:1], "full-disk", run.cut(2), run.cut(4))
    assert run.failures() == {"crashes"}


def test_an_invalid_upload_is_refused(run: Sample) -> None:
    run.add(run.cut(3), "relays1", "bad-upload", kind="invalid", origin=NAMES[0], accepted=True)
    assert run.failures() == {"invalid-uploads"}


def test_a_document_follows_its_parent(run: Sample) -> None:
    run.publish(4, run.body(4, height=7))
    assert run.failures() == {"chain"}


def test_a_new_process_ends_a_pause_whose_end_was_never_recorded(run: Sample) -> None:
    run.unpublish(4)
    run.fault(NAMES[:4], "pause", run.cut(3) + 20_000, run.cut(5))
    assert "on-time" not in run.failures()
    for name in NAMES[:4]:
        run.add(run.cut(3) + 25_000, name, "started", journal="lost", disk="kept")
    assert "on-time" in run.failures()


def test_a_server_gives_no_expired_list_as_the_one_in_use(run: Sample) -> None:
    run.in_use(7, 4)
    assert run.failures() == set()
    run.in_use(8, 4)
    assert run.failures() == {"on-time"}
