//! Networks and relays whose keys follow from a seed. Anyone can forge their signatures.

use std::{
    net::{Ipv4Addr, SocketAddrV4},
    sync::Arc,
    time::Duration,
};

use crate::{
    BatchHeader, Body, Descriptor, Digest, Document, Entry, Epoch, ExitPolicy, Flags, Height,
    KeyCertificate, KeyRecord, Member, Network, NetworkFile, Period, PositionWeights, Profile,
    PublicKey, Purpose, Receipt, Role, Seat, SecretKey, Signer, Stamp, Standing, Timestamp, Trust,
    UnverifiedDocument,
};

/// The key for a label and a number.
pub fn key(label: &str, number: u64) -> SecretKey {
    SecretKey::from_seed(Digest::of_value(&(label, number)).0)
}

/// A signing key of this identity that never expires.
pub fn signer(identity: &SecretKey, serial: u32, revokes_below: u32) -> Signer {
    let key = key(&identity.public().to_string(), serial.into());
    let always = Timestamp(0)..Timestamp::from_secs(u32::MAX.into());
    let certificate = KeyCertificate::issue(identity, key.public(), serial, revokes_below, always);
    Signer {
        identity: identity.public(),
        key,
        certificate,
    }
}

/// An authority at a loopback port where nothing listens.
pub fn member(number: u64, identity: &SecretKey) -> Member {
    Member {
        name: format!("authority{number}").parse().expect("a word"),
        identity: identity.public(),
        url: "http://127.0.0.1:1".into(),
        peer: "127.0.0.1:1".into(),
    }
}

/// The first descriptor of relay `number`, whose identity is `key("relay", number)`.
pub fn descriptor(number: u32, published: Timestamp) -> Descriptor {
    let profile = Profile {
        role: Role::Relay,
        identity: key("relay", number.into()).public(),
        revision: 1,
        nickname: format!("relay{number}").parse().expect("a nickname"),
        onion_key: PublicKey(Digest::of_value(&("onion", number)).0),
        ipv4: Some(SocketAddrV4::new(
            Ipv4Addr::from_bits(0x7f01_0000 + number),
            9001,
        )),
        ipv6: None,
        version: "0.1.0".parse().expect("a word"),
        policy: ExitPolicy::reject_all(),
        family: None,
        probe_port: None,
        contact: None,
        standing: Standing::Active,
        extras: Default::default(),
    };
    Descriptor {
        profile,
        published,
        bandwidth: 1000,
        family_proof: None,
    }
}

/// The same with that time for its revision, since authorities take no counter.
pub fn upload(number: u32, published: Timestamp) -> Descriptor {
    let mut descriptor = descriptor(number, published);
    descriptor.profile.revision = crate::revision::at(published);
    descriptor
}

/// Relay `number`, running and valid.
pub fn entry(number: u32) -> Entry {
    let profile = descriptor(number, Timestamp(0)).profile;
    Entry {
        flags: Flags::RUNNING | Flags::VALID,
        weight: 1000,
        ..Entry::new(profile)
    }
}

/// An authority's key of serial 0, which expires at this time.
pub fn expiring_signer(identity: &SecretKey, until: Timestamp) -> Signer {
    let mut signer = signer(identity, 0, 0);
    let key = signer.key.public();
    signer.certificate = KeyCertificate::issue(identity, key, 0, 0, Timestamp(0)..until);
    signer
}

/// A test network of nine authorities, with all their secrets.
#[derive(Clone, Debug)]
pub struct TestNetwork {
    /// The network.
    pub network: Arc<Network>,
    /// The identity keys, by seat.
    pub identities: Vec<SecretKey>,
    /// The signing keys, by seat.
    pub signers: Vec<Signer>,
}

impl TestNetwork {
    /// A network whose first period starts at the whole second of `genesis`.
    pub fn new(genesis: Timestamp, period: Duration) -> Self {
        Self::with(genesis, period, |_| {})
    }

    /// As [`new`](Self::new), with changes to the network file.
    pub fn with(genesis: Timestamp, period: Duration, edit: impl FnOnce(&mut NetworkFile)) -> Self {
        let identities: Vec<_> = (0..9).map(|seat| key("authority", seat)).collect();
        let mut file = NetworkFile {
            format: NetworkFile::FORMAT,
            name: "test".parse().expect("a word"),
            test_network: true,
            genesis: Timestamp::from_secs(genesis.as_secs()),
            period,
            quorum: 6,
            liars: 2,
            fallbacks: Vec::new(),
            void: Vec::new(),
            sealing_keys: Default::default(),
            authorities: (0..)
                .zip(&identities)
                .map(|(seat, identity)| member(seat, identity))
                .collect(),
        };
        edit(&mut file);
        let signers = identities
            .iter()
            .map(|identity| signer(identity, 1, 0))
            .collect();
        Self {
            network: Arc::new(Network::new(file).expect("a valid network")),
            identities,
            signers,
        }
    }

    /// What a new client trusts.
    pub fn trust(&self) -> Trust {
        Trust::new(self.network.clone())
    }

    /// A body for this period with these entries, which it sorts.
    pub fn body(&self, period: Period, parent: Option<&Document>, mut entries: Vec<Entry>) -> Body {
        entries.sort_by_key(|entry| entry.profile.identity);
        let seats = || self.network.founders().seats();
        let record = |(seat, signer): (Seat, &Signer)| KeyRecord {
            seat,
            revoked_below: 0,
            revoked_since: Height::ZERO,
            certificate: signer.certificate,
        };
        Body {
            network: self.network.id(),
            period,
            valid_after: self.network.schedule().valid_after(period),
            valid_until: self.network.schedule().valid_until(period),
            height: parent.map_or(Height::FIRST, |parent| parent.body().height.next()),
            parent: parent.map(|parent| parent.id()),
            merge_version: 1,
            voters: seats().collect(),
            votes: Digest::of_value(&period),
            position_weights: PositionWeights {
                guard_as_guard: 6000,
                exit_as_exit: 10_000,
                both_as_guard: 0,
                both_as_exit: 10_000,
            },
            keys: seats().zip(&self.signers).map(record).collect(),
            entries,
            ..Body::default()
        }
    }

    /// The body with these seats' signatures.
    pub fn sign_by(&self, body: Body, seats: impl IntoIterator<Item = u8>) -> UnverifiedDocument {
        let unsigned = UnverifiedDocument::new(body, Vec::new());
        let statement =
            self.network
                .statement(Purpose::Document, unsigned.period(), unsigned.digest());
        let sign = |seat: u8| self.signers[usize::from(seat)].endorse(Seat(seat), &statement);
        unsigned.with_signatures(seats.into_iter().map(sign).collect())
    }

    /// A receipt for this descriptor from seat 0, which the first few seats have stamped.
    pub fn receipt(&self, descriptor: Digest, from: Period, stamps: usize) -> Receipt {
        self.receipt_in(Epoch(0), descriptor, from, stamps)
    }

    /// The same, from a later committee in which those seats have not changed hands.
    pub fn receipt_in(
        &self,
        epoch: Epoch,
        descriptor: Digest,
        from: Period,
        stamps: usize,
    ) -> Receipt {
        let batch = BatchHeader {
            epoch,
            origin: Seat(0),
            period: from,
            height: Height(from.0 - 1),
            descriptors: vec![descriptor],
        };
        let selection = BatchHeader::selection(batch.digest(), 1);
        let statement = Stamp::statement(&self.network, selection, from);
        let stamp = |(signer, seat): (&Signer, u8)| Stamp {
            from,
            endorsement: signer.endorse(Seat(seat), &statement),
        };
        Receipt {
            batch,
            mask: 1,
            stamps: self.signers[..stamps].iter().zip(0..).map(stamp).collect(),
        }
    }

    /// An empty document that records so many hand-overs, each of which only moves seat 8's peer port.
    pub fn after_moves(&self, period: Period, count: u32) -> Document {
        let mut body = self.body(period, None, Vec::new());
        for epoch in 1..=count {
            let mut member = self.network.founders().members()[8].clone();
            member.peer = format!("127.0.0.1:{}", 1000 + epoch);
            let handover = crate::Handover {
                epoch: Epoch(epoch),
                from: Period(period.0 - u64::from(count - epoch)),
                seat: Seat(8),
                member,
                approvals: Vec::new(),
            };
            let rank = crate::Rank {
                number: 0,
                approvals: Vec::new(),
            };
            let mut ranked = crate::RankedHandover { handover, rank };
            for (identity, seat) in self.identities.iter().zip(0..6) {
                ranked.approve(self.network.id(), Seat(seat), identity);
            }
            body.handovers.push(ranked.handover);
        }
        self.sign(body)
    }

    /// A document that records a hand-over of seat 0, by keys of seats 1 to 6 that expire as its period ends.
    pub fn lapsing_with_handover(&self, period: Period) -> Document {
        let mut handover = crate::Handover {
            epoch: crate::Epoch(1),
            from: period,
            seat: Seat(0),
            member: member(9, &key("authority", 9)),
            approvals: Vec::new(),
        };
        for (seat, identity) in (0..).zip(&self.identities) {
            handover.approve(self.network.id(), Seat(seat), identity);
        }
        let (mut old, mut body) = (self.clone(), self.body(period, None, vec![entry(0)]));
        let expiring = |identity| expiring_signer(identity, body.valid_until);
        old.signers = self.identities.iter().map(expiring).collect();
        body.handovers.push(handover);
        let document = old.sign_by(body, 1..7);
        self.trust().verify(document).expect("six have signed it")
    }

    /// The body with every signature.
    pub fn sign(&self, body: Body) -> Document {
        let signed = self.sign_by(body, self.network.founders().seats().map(|seat| seat.0));
        self.trust().verify(signed).expect("all authorities signed")
    }
}

/// Makes it a body that [proves keys](Body::proves_keys), and so has a map. Nothing in it may change afterwards.
pub fn prove_keys(body: &mut Body) {
    let word = |text: &str| text.parse().expect("a word");
    body.params
        .insert(word(crate::admission::params::KEY_PROOFS.name), 1);
    body.required_version = Some(crate::RequiredVersion {
        version: word(crate::KEY_PROOFS_RELEASE),
        from: Timestamp(0),
    });
    if body.log.is_none() {
        body.continue_log(None);
    }
    body.commit_to_parts();
}

/// Gives a made-up body the header lines that merge version 5 changes in each document, so that its deltas have their
/// true size.
pub fn add_changing_lines(body: &mut Body, parent: Option<&UnverifiedDocument>) {
    body.continue_log(parent);
    body.random = body.parent.map(|parent| crate::Random {
        period: parent.period,
        value: crate::Hash256::of_pieces([&parent.digest.0[..]]),
    });
}

/// An MMDB file in which each range, given by an address and a length, has a country and an autonomous system.
pub fn mmdb<'a>(
    ranges: impl IntoIterator<Item = (std::net::IpAddr, u32, (&'a str, u32))>,
) -> Vec<u8> {
    #[derive(Clone, Copy)]
    enum Record {
        Nothing,
        Node(usize),
        Data(usize),
    }
    let text = |it: &str| [&[0x40 | it.len() as u8], it.as_bytes()].concat();
    let number = |it: u32| [&[0xc4][..], &it.to_be_bytes()].concat();
    let map = |fields: &[(&str, Vec<u8>)]| {
        let pairs = fields
            .iter()
            .flat_map(|(key, value)| [text(key), value.clone()].concat());
        Vec::from_iter([0xe0 | fields.len() as u8].into_iter().chain(pairs))
    };
    let (mut nodes, mut data) = (vec![[Record::Nothing; 2]], Vec::new());
    for (address, length, (country, system)) in ranges {
        let (bits, length) = match address {
            std::net::IpAddr::V4(ip) => (u128::from(ip.to_bits()), 96 + length),
            std::net::IpAddr::V6(ip) => (ip.to_bits(), length),
        };
        let (bit, mut node) = (|depth: u32| (bits >> (127 - depth) & 1) as usize, 0);
        for depth in 0..length - 1 {
            node = if let Record::Node(next) = nodes[node][bit(depth)] {
                next
            } else {
                nodes[node][bit(depth)] = Record::Node(nodes.len());
                nodes.push([Record::Nothing; 2]);
                nodes.len() - 1
            };
        }
        nodes[node][bit(length - 1)] = Record::Data(data.len());
        let country = ("country", map(&[("iso_code", text(country))]));
        data.extend(map(&[
            ("autonomous_system_number", number(system)),
            country,
        ]));
    }
    let records = nodes.iter().flatten().map(|record| match record {
        Record::Nothing => nodes.len(),
        Record::Node(next) => *next,
        Record::Data(offset) => nodes.len() + 16 + offset,
    });
    let tree = Vec::from_iter(records.flat_map(|it| (it as u32).to_be_bytes()));
    let metadata = map(&[
        ("binary_format_major_version", vec![0xa1, 2]),
        ("binary_format_minor_version", vec![0xa0]),
        ("build_epoch", vec![1, 2, 1]),
        ("database_type", text("test")),
        ("description", map(&[])),
        ("ip_version", vec![0xa1, 6]),
        ("languages", vec![0, 4]),
        ("node_count", number(nodes.len() as u32)),
        ("record_size", vec![0xa1, 32]),
    ]);
    [
        &tree,
        &[0; 16][..],
        &data,
        b"\xab\xcd\xefMaxMind.com",
        &metadata,
    ]
    .concat()
}
