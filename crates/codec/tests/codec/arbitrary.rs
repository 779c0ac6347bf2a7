//! Documents of any content. Values come from small pools as often as from their whole range, so that entries
//! resemble each other in every way that the models look for.

use std::{
    collections::BTreeMap,
    net::{SocketAddrV4, SocketAddrV6},
};

use lanternway_format::{
    Allowance, Body, Digest, DocumentId, Endorsement, Entry, Epoch, ExitPolicy, Flags, Handover,
    Height, KeyCertificate, KeyRecord, Member, Period, PositionWeights, Profile, PublicKey, Role,
    Seat, Signature, Standing, Timestamp, UnknownLine, UnverifiedDocument, Word,
};
use proptest::{
    collection::{btree_map, btree_set, vec},
    option,
    prelude::*,
    sample::select,
    test_runner::RngSeed,
};

pub fn config(cases: u32) -> ProptestConfig {
    ProptestConfig {
        cases,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    }
}

/// Two documents. In the second, each field of an entry of both is the first's or its own.
pub fn pair() -> impl Strategy<Value = (UnverifiedDocument, UnverifiedDocument)> {
    (
        body(),
        body(),
        vec(any::<(u16, u16)>(), 40),
        any::<bool>(),
        vec(endorsement(), 0..4),
    )
        .prop_map(|(old, mut new, masks, same_header, mut signatures)| {
            for (entry, (a, b)) in new.entries.iter_mut().zip(masks) {
                if let Some(before) = old.entry(&entry.profile.identity) {
                    *entry = blend(before, entry, a & b & a >> 3);
                }
            }
            if same_header {
                new = Body {
                    entries: new.entries,
                    period: new.period,
                    ..old.clone()
                };
            }
            let usual = |key: &KeyRecord| Endorsement {
                seat: key.seat,
                certificate: key.certificate,
                signature: Signature([7; 64]),
            };
            signatures.extend(new.keys.iter().map(usual));
            (
                UnverifiedDocument::new(old, Vec::new()),
                UnverifiedDocument::new(new, signatures),
            )
        })
}

fn blend(old: &Entry, new: &Entry, changed: u16) -> Entry {
    let from = |field: u32| if changed >> field & 1 == 1 { new } else { old };
    let profile = Profile {
        role: from(0).profile.role,
        identity: old.profile.identity,
        revision: from(1).profile.revision,
        nickname: from(2).profile.nickname,
        onion_key: from(3).profile.onion_key,
        ipv4: from(4).profile.ipv4,
        ipv6: from(5).profile.ipv6,
        version: from(6).profile.version.clone(),
        policy: from(7).profile.policy.clone(),
        family: from(8).profile.family,
        probe_port: from(12).profile.probe_port,
        contact: from(13).profile.contact.clone(),
        standing: from(12).profile.standing,
        extras: Default::default(),
    };
    Entry {
        flags: from(9).flags,
        weight: from(10).weight,
        idle_since: from(11).idle_since,
        extension: from(9).extension.clone(),
        second_confirmed: from(15).second_confirmed,
        profile,
        ..from(14).clone()
    }
}

fn body() -> impl Strategy<Value = Body> {
    let line = || "(x-|next)[a-c]( [!-~]{1,9}){0,2}";
    let retired = btree_map(key().prop_map(|key| key.id()), 0..3u32, 0..4);
    let lines = (vec((1..9usize, line()), 0..3), vec(line(), 0..3));
    (plain_body(), lines, retired).prop_map(|(body, (mut lines, unknown_annex_lines), retired)| {
        lines.sort();
        let unknown_lines = lines
            .into_iter()
            .map(|(after, text)| UnknownLine { after, text })
            .collect();
        Body {
            unknown_lines,
            unknown_annex_lines,
            retired,
            ..body
        }
    })
}

fn plain_body() -> impl Strategy<Value = Body> {
    let time = || (0..253_402_300_799u64).prop_map(Timestamp::from_secs);
    let parent = option::of((number(), any::<[u8; 32]>()));
    let scalars = (
        key(),
        number(),
        time(),
        time(),
        number(),
        parent,
        any::<u32>(),
        key(),
        any::<[u16; 4]>(),
    );
    let record = (any::<u8>(), any::<u32>(), number(), certificate()).prop_map(
        |(seat, revoked_below, revoked_since, certificate)| KeyRecord {
            seat: Seat(seat),
            revoked_below,
            revoked_since: Height(revoked_since),
            certificate,
        },
    );
    let lists = (
        vec(any::<u8>().prop_map(Seat), 0..10),
        btree_map(word(), 1..u32::MAX, 0..3),
        btree_set(word(), 0..3),
        vec(handover(), 0..2),
        vec(record, 0..3),
        vec(entry(), 0..40),
    );
    (scalars, lists).prop_map(
        |(scalars, (voters, params, recommended_versions, handovers, keys, entries))| {
            let (
                network,
                period,
                valid_after,
                valid_until,
                height,
                parent,
                merge_version,
                votes,
                shares,
            ) = scalars;
            let [guard_as_guard, exit_as_exit, both_as_guard, both_as_exit] = shares;
            let entries: BTreeMap<_, _> = entries
                .into_iter()
                .map(|entry| (entry.profile.identity, entry))
                .collect();
            Body {
                earlier_revocations: Vec::new(),
                next_handover: None,
                network: Digest(network.0),
                period: Period(period),
                valid_after,
                valid_until,
                height: Height(height),
                parent: parent.map(|(period, digest)| DocumentId {
                    period: Period(period),
                    digest: Digest(digest),
                }),
                merge_version,
                final_before_gap: (height % 2 == 0).then_some(Height(period)),
                founding_height: (period % 2 == 0).then_some(Height(height)),
                founding_waits_since: (period % 4 == 0).then_some(Height(height)),
                voidings: {
                    let (first, last) = (Period(period / 2), Period(period));
                    let void = (
                        lanternway_format::VoidPeriods { first, last },
                        Height(height),
                    );
                    lanternway_format::Voidings(
                        (height % 3 == 0).then_some(void).into_iter().collect(),
                    )
                },
                merge_plan: None,
                voters,
                votes: Digest(votes.0),
                params,
                recommended_versions,
                position_weights: PositionWeights {
                    guard_as_guard,
                    exit_as_exit,
                    both_as_guard,
                    both_as_exit,
                },
                handovers,
                keys,
                retired: BTreeMap::new(),
                entries: entries.into_values().collect(),
                ..Body::default()
            }
        },
    )
}

fn entry() -> impl Strategy<Value = Entry> {
    let standing = select(&[Standing::Active, Standing::Leaving, Standing::Retired]);
    let contact = option::of(prop_oneof!["ab?", "[ -~é✓]{1,60}"]);
    let told = (any::<Option<u16>>(), contact, standing, any::<bool>());
    let rarely = |pattern: &'static str| prop_oneof![3 => Just(String::new()), 1 => pattern];
    let unknown = (
        rarely("Early|Late"),
        rarely("( [!-~]{1,4}){0,2}(\nx-[ab]( 1)?){0,2}"),
        rarely("( [a-b-]){1,2}"),
    );
    let numbers = [number(), number(), number(), number()];
    (plain_entry(), told, numbers, unknown).prop_map(
        |(mut entry, told, numbers, (flag, tail, annex_tail))| {
            let profile = &mut entry.profile;
            let contact;
            (
                profile.probe_port,
                contact,
                profile.standing,
                entry.second_confirmed,
            ) = told;
            profile.contact = contact.map(|text| text.parse().unwrap());
            let [listed_since, bandwidth, spent_bytes, since] = numbers;
            let mut flags: Vec<_> = entry.flags.names().collect();
            match &flag[..] {
                "" => flags.clear(),
                "Early" => flags.insert(0, "Early"),
                _ => flags.push("Late"),
            }
            Entry {
                listed_since: Height(listed_since),
                bandwidth: bandwidth as u32,
                allowance: Allowance {
                    spent_bytes: spent_bytes as u32,
                    since: Height(since),
                },
                extension: (flags.join(",") + &tail).parse().unwrap(),
                annex_extension: annex_tail.parse().unwrap(),
                ..entry
            }
        },
    )
}

fn plain_entry() -> impl Strategy<Value = Entry> {
    let nickname = prop_oneof![
        "[a-zA-Z0-9]{1,19}",
        "(relay|LanternwayRelay00|Un)[0-2]{0,2}"
    ];
    let port = || prop_oneof![select(&[0, 443, 9001, 9002, 9101, 65535]), any::<u16>()];
    let ip = prop_oneof![
        0..3u32,
        0x0a00_0000..0x0a00_0200u32,
        u32::MAX - 1..,
        any::<u32>()
    ];
    let ipv4 = option::weighted(
        0.9,
        (ip, port()).prop_map(|(ip, port)| SocketAddrV4::new(ip.into(), port)),
    );
    let group =
        prop_oneof![4 => Just(0), 2 => select(&[1, 2, 0x10, 0xa00, 0xffff]), 1 => any::<u16>()];
    let ipv6 = (prop::array::uniform8(group), port())
        .prop_map(|(ip, port)| SocketAddrV6::new(ip.into(), port, 0, 0));
    let role = select(&[Role::Relay, Role::Cache]);
    let profile = (
        role,
        key(),
        number(),
        nickname,
        key(),
        ipv4,
        option::of(ipv6),
        word(),
        policy(),
        option::of(key()),
    );
    let weight = prop_oneof![
        (0..1000u32, 0..7u32).prop_map(|(digits, zeros)| digits * 10u32.pow(zeros)),
        any::<u32>(),
        Just(u32::MAX)
    ];
    (
        profile,
        prop_oneof![any::<u8>(), any::<u8>().prop_map(|bits| bits & !1 | 0x50)],
        weight,
        option::of(number()),
    )
        .prop_map(|(profile, flags, weight, idle_since)| {
            let (
                role,
                identity,
                revision,
                nickname,
                onion_key,
                ipv4,
                ipv6,
                version,
                policy,
                family,
            ) = profile;
            let (revision, nickname) = (revision as u32, nickname.parse().unwrap());
            let profile = Profile {
                role,
                identity,
                revision,
                nickname,
                onion_key,
                ipv4,
                ipv6,
                version,
                policy,
                family,
                probe_port: None,
                contact: None,
                standing: Standing::Active,
                extras: Default::default(),
            };
            Entry {
                flags: Flags::from_bits_truncate(flags),
                weight,
                idle_since: idle_since.map(Height),
                ..Entry::new(profile)
            }
        })
}

fn policy() -> impl Strategy<Value = ExitPolicy> {
    let ports = prop_oneof![btree_set(1..6u16, 1..3), btree_set(1..=u16::MAX, 1..80)];
    (select(&["accept", "reject"]), ports, any::<u64>()).prop_map(|(verb, ports, shapes)| {
        let ports: Vec<_> = ports.into_iter().collect();
        let range = |(index, pair): (usize, &[u16])| match (pair, shapes >> index & 1) {
            ([first, last], 0) => format!("{first}-{last}"),
            ([first, last], _) => format!("{first},{last}"),
            (_, 0) => format!("{0}-{0}", pair[0]),
            _ => pair[0].to_string(),
        };
        format!(
            "{verb}:{}",
            ports
                .chunks(2)
                .enumerate()
                .map(range)
                .collect::<Vec<_>>()
                .join(",")
        )
        .parse()
        .unwrap()
    })
}

fn handover() -> impl Strategy<Value = Handover> {
    let approvals = vec((any::<u8>().prop_map(Seat), signature()), 0..3);
    (
        any::<u32>(),
        number(),
        any::<u8>(),
        word(),
        key(),
        approvals,
    )
        .prop_map(|(epoch, from, seat, name, identity, approvals)| {
            let member = Member {
                name,
                identity,
                url: "http://127.0.0.1:1".into(),
                peer: "127.0.0.1:2".into(),
            };
            Handover {
                epoch: Epoch(epoch),
                from: Period(from),
                seat: Seat(seat),
                member,
                approvals,
            }
        })
}

fn endorsement() -> impl Strategy<Value = Endorsement> {
    (any::<u8>(), certificate(), signature()).prop_map(|(seat, certificate, signature)| {
        Endorsement {
            seat: Seat(seat),
            certificate,
            signature,
        }
    })
}

fn certificate() -> impl Strategy<Value = KeyCertificate> {
    (key(), any::<[u32; 2]>(), number(), number(), signature()).prop_map(
        |(key, [serial, revokes_below], from, until, signature)| KeyCertificate {
            key,
            serial,
            revokes_below,
            from,
            until,
            signature,
        },
    )
}

fn signature() -> impl Strategy<Value = Signature> {
    any::<u8>().prop_map(|byte| Signature([byte; 64]))
}

fn key() -> impl Strategy<Value = PublicKey> {
    let differing_last =
        (0..30u8).prop_map(|last| std::array::from_fn(|index| if index == 15 { last } else { 0 }));
    prop_oneof![3 => differing_last, 1 => any::<[u8; 32]>()].prop_map(PublicKey)
}

fn word() -> impl Strategy<Value = Word> {
    prop_oneof!["0\\.[12]", "[a-zA-Z0-9._+-]{1,40}"].prop_map(|text| text.parse().unwrap())
}

fn number() -> impl Strategy<Value = u64> {
    prop_oneof![
        0..40u64,
        u64::MAX - 1..,
        (any::<u64>(), 0..64u32).prop_map(|(bits, shift)| bits >> shift)
    ]
}
