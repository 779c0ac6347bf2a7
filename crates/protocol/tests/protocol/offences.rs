//! The test for each offence. A new offence doesn't compile until it has one.

use lanternway_protocol::Offence;

use crate::*;

const _: fn(Offence) -> fn() = |offence| {
    match offence {
    Offence::Message(_) => messages::each_kind_of_message_has_a_limit_on_its_size,
    Offence::Signature(_) => messages::a_claim_needs_its_seats_signature,
    Offence::Certificate(_) => {
        certificates::a_certificate_is_six_good_acceptances_of_descriptors_that_its_header_names
    }
    Offence::Vote(_) => votes::a_votes_claim_must_name_its_content_its_parent_and_its_seat,
    Offence::Document(_) => {
        signing::a_document_from_a_cache_needs_six_signatures_and_a_later_period
    }
    Offence::Delta(_) => fetching::a_fetched_document_must_decode_and_have_six_signatures,
    Offence::Handover(_) => handovers::approvals::a_handover_and_its_rank_each_need_six_approvals,
    Offence::Proof(_) => messages::a_proof_needs_one_seats_two_answers_to_one_question,
    Offence::NotAStep(_) => messages::a_release_is_no_step_of_a_round,
    Offence::ParentNotEarlier { .. } => votes::a_vote_is_on_a_parent_of_an_earlier_period,
    Offence::ProposalNotByLeader { .. } => agreement::only_the_views_leader_may_propose,
    Offence::ProposalPassedOn { .. } => {
        agreement::a_proposal_is_taken_only_from_the_leaders_own_link
    }
    Offence::ProposalNotJustified(_) => views::a_later_views_proposal_needs_that_views_certificate,
    Offence::ProposalIgnoresLock(_) => views::a_leader_is_held_to_the_prepared_document,
    Offence::ProposalLacksVotes(_) => {
        agreement::a_proposal_needs_six_different_seats_votes_in_order
    }
    Offence::ProposalNamesOtherVote(_) => agreement::a_proposal_names_only_votes_of_its_round,
    Offence::ProposalIsNotTheMerge { .. } => {
        agreement::a_proposal_that_is_not_the_merge_ends_its_view_at_once
    }
    Offence::NotACommitCertificate(_) => agreement::only_six_commits_are_a_commit_certificate,
    Offence::EmptyViewCertificate => views::a_view_certificate_needs_six_requests,
    Offence::MixedViews(..) => views::a_view_certificates_requests_are_all_for_one_view,
    Offence::RequestNotAsSigned(_) => {
        views::a_request_reports_what_its_seat_signed_about_an_earlier_view_of_this_round
    }
    Offence::PrepareCertificateMissing => {
        views::a_reported_prepare_certificate_must_come_with_the_report
    }
    Offence::NotAPrepareCertificate => {
        views::only_six_prepares_of_this_round_are_a_prepare_certificate
    }
    Offence::FetchTooLarge(_) => fetching::a_peer_asks_for_at_most_512_things,
    Offence::OtherBody { .. } => fetching::a_fetched_document_is_the_one_asked_for,
    Offence::TooManySignatures(_) => signing::a_signature_block_has_six_signatures_and_at_most_nine,
    Offence::TooManyTenures(_) => hosts::an_answer_has_at_most_one_number_for_each_member,
    Offence::Tenure(_) => hosts::a_number_that_its_authority_has_not_signed_is_refused,
    Offence::TooManyCertificates(_) => {
        catch_up::a_peer_names_at_most_two_certificates_for_each_entry_that_a_list_can_have
    }
    Offence::OtherOrigin(_) => acceptances::a_batch_is_taken_only_from_its_origin,
    Offence::PastQuota => {
        floods::an_origin_passes_on_32768_descriptors_between_documents_or_four_for_each_entry
    }
    Offence::AcceptsBeyondBatch => receipts::an_acceptance_covers_only_what_the_batch_holds,
    Offence::TooManyReleases(_) => {
        handovers::confirmations::a_peer_passes_on_at_most_32_confirmations_and_32_releases
    }
    Offence::ReleaseOfOtherHandover(_) => {
        handovers::confirmations::a_confirmation_or_release_counts_only_as_that_and_for_its_own_handover
    }
    Offence::HandoverSuperseded { .. } => {
        handovers::approvals::a_higher_rank_replaces_a_handover_until_a_document_names_it
    }
    Offence::ForeignPledge { .. } => {
        pledges::a_pledge_from_another_network_binds_nothing_and_is_named
    }
    Offence::ForgedRevocation(_) => revocations::a_revocation_needs_the_identity_keys_signature,
    Offence::ForeignKey => revocations::it_takes_only_its_own_authoritys_signing_keys,
    Offence::LapsedDocument(_) => lapsed_documents::it_learns_of_a_handover_from_expired_keys_only_if_three_peers_hold_their_document,
}
};
