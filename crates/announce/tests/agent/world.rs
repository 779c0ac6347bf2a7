//! Authorities that tell the time as it passes.

use lanternway_format::{Descriptor, Signer, Timestamp, ToldTime, revision};
use tokio::time::{Instant, timeout};

use super::*;

pub const SECOND: Duration = Duration::from_secs(1);
pub const DAY: Duration = Duration::from_secs(86_400);
pub const BUSY: Answer = Answer::Status(503, "no quorum");

/// The script of authorities that know a revision of so many seconds.
pub fn known<const SECONDS: i64>(_: u16, seconds: i64) -> Answer {
    match seconds <= SECONDS {
        true => Answer::Conflict(SECONDS as u32),
        false => GOOD,
    }
}

/// Authorities whose clocks run in virtual time.
#[derive(Clone)]
pub struct World {
    pub net: TestNetwork,
    /// The true time, which this machine's clock doesn't show, at the start.
    pub start: (Timestamp, Instant),
    /// Time that has passed while the runtime's clock stood still.
    pub unnoticed: Arc<Mutex<Duration>>,
    /// How many seconds each seat's answer is ahead, if it tells the time.
    pub ahead_s: [Option<i64>; 9],
    /// Those that the agent reaches.
    pub reached: &'static [u16],
    /// What an origin gives for this seat's answer to the question with this nonce.
    pub passing: fn(&World, u16, u16, Digest) -> Option<mock::Reply>,
    /// The answer to an upload, by seat and by how far its revision is from the start.
    pub script: fn(u16, i64) -> Answer,
    pub published: Option<Document>,
    /// Lists from before that one, which they still serve.
    pub earlier: Arc<Mutex<Vec<Document>>>,
    pub lead_s: u32,
    /// Each upload, with the true time at which it came.
    pub uploads: Arc<Mutex<Vec<(Descriptor, Timestamp)>>>,
}

impl World {
    pub fn new() -> Self {
        Self::at(system_time() + DAY)
    }

    pub fn at(time: Timestamp) -> Self {
        let time = Timestamp::from_secs(time.as_secs());
        Self {
            net: mock::network(time - 4 * mock::PERIOD),
            start: (time, Instant::now()),
            unnoticed: Arc::default(),
            ahead_s: [Some(0); 9],
            reached: &[0, 1, 2, 3, 4, 5, 6, 7, 8],
            passing: |world, _, seat, nonce| Some(world.tell(seat, nonce)),
            script: |_, _| GOOD,
            published: None,
            earlier: Arc::default(),
            lead_s: 0,
            uploads: Arc::default(),
        }
    }

    pub fn now(&self) -> Timestamp {
        self.start.0 + self.start.1.elapsed() + *self.unnoticed.lock().unwrap()
    }

    /// The revision of this many seconds after the start.
    pub fn revision(&self, seconds: i64) -> u32 {
        (i64::from(revision::at(self.start.0)) + seconds) as u32
    }

    pub fn seconds(&self, descriptor: &Descriptor) -> i64 {
        i64::from(descriptor.profile.revision) - i64::from(self.revision(0))
    }

    pub fn tell(&self, seat: u16, nonce: Digest) -> mock::Reply {
        self.tell_as(&self.net.signers[usize::from(seat)], seat, nonce)
    }

    pub fn tell_as(&self, signer: &Signer, seat: u16, nonce: Digest) -> mock::Reply {
        let Some(ahead_s) = self.ahead_s[usize::from(seat)] else {
            return mock::refusal(503);
        };
        let time = Timestamp(self.now().0.strict_add_signed(1000 * ahead_s));
        let (list, network) = (self.published.as_ref().map(|it| it.id()), &self.net.network);
        let told = ToldTime {
            time,
            lead_s: self.lead_s,
            in_use: list.map_or(Period(0), |it| it.period),
        };
        Response::new(Full::from(told.sign(network, signer, &nonce)))
    }

    pub fn reply(&self, seat: u16, path: &str, body: Bytes) -> Option<mock::Reply> {
        self.reached.contains(&seat).then_some(())?;
        if let Some((nonce, member)) = mock::time_question(path) {
            let Some(member) = member else {
                return Some(self.tell(seat, nonce));
            };
            let asked = self.net.network.founders().seat_of(&member)?;
            return (self.passing)(self, seat, asked.0.into(), nonce);
        }
        let Ok(upload) = SignedDescriptor::parse(body) else {
            return self.about_list(seat, path);
        };
        let descriptor = upload.descriptor().clone();
        let answer = (self.script)(seat, self.seconds(&descriptor));
        self.uploads.lock().unwrap().push((descriptor, self.now()));
        let epoch = (self.published.as_ref()).map_or(Epoch(0), |it| it.body().epoch());
        let from = self.net.network.schedule().period_at(self.now()).next();
        let receipt = mock::first_receipt(&self.net, epoch, upload.digest(), from, 6);
        Some(match answer {
            Answer::Receipt { .. } => Response::new(receipt.to_bytes().into()),
            Answer::Conflict(seconds) => (Response::builder().status(409))
                .header(wire::REVISION, self.revision(0).saturating_add(seconds))
                .body(Full::default())
                .unwrap(),
            Answer::Status(status, _) => mock::refusal(status),
            _ => return None,
        })
    }

    /// Questions about the list are passed on faithfully.
    fn about_list(&self, seat: u16, path: &str) -> Option<mock::Reply> {
        let list = self.published.as_ref();
        let (own, seat) = match path.rsplit_once('/') {
            Some((own, member)) if own.len() > wire::TESTIMONY_PREFIX.len() + 32 => {
                let member = PublicKey(member.parse::<Digest>().unwrap().0);
                (own, self.net.network.founders().seat_of(&member)?.0.into())
            }
            _ => (path, seat),
        };
        mock::testimony(&self.net, seat, own, list.map(|it| it.id()))
            .or_else(|| mock::about_list(list, path))
            .or_else(|| self.about_earlier(path))
    }

    fn about_earlier(&self, path: &str) -> Option<mock::Reply> {
        let part = |list: &Document| match list.period().0 {
            it if path == wire::document_path(it) => Some(list.text().to_vec()),
            it if path == wire::annex_path(it) => Some(list.annex_text()),
            _ => None,
        };
        match self.earlier.lock().unwrap().iter().find_map(part) {
            Some(bytes) => Some(Response::new(bytes.into())),
            None => path
                .starts_with("/v1/document/")
                .then(|| mock::refusal(404)),
        }
    }

    /// An agent whose folder has this revision.
    pub fn agent(&self, last: u32) -> Agent {
        let (world, mut descriptor) = (self.clone(), testing::descriptor(0, system_time()));
        descriptor.profile.revision = last + 1;
        mock::bare_agent(&self.net, descriptor.into(), move |seat, path, body| {
            world.reply(seat, path, body)
        })
    }

    /// The seconds of the revision that gets a receipt at the first try, or why none does.
    pub async fn first_try(&self, agent: Agent) -> Result<i64, String> {
        let report = |event: Event<'_>| match event {
            Event::Acknowledged(it, _) => ControlFlow::Break(Ok(self.seconds(it.descriptor()))),
            Event::Failed { error, .. } => ControlFlow::Break(Err(error.to_string())),
            other => panic!("{other:?}"),
        };
        agent.run(|| None, report).await
    }

    pub async fn outcome(&self) -> Result<i64, String> {
        self.first_try(self.agent(0)).await
    }

    /// The same at any try within a period, if its owner has this list.
    pub async fn in_the_end(&self, held: Option<Document>) -> Option<i64> {
        let report = |event: Event<'_>| match event {
            Event::Acknowledged(it, _) => ControlFlow::Break(self.seconds(it.descriptor())),
            _ => ControlFlow::Continue(()),
        };
        let run = self.agent(0).run(|| held.clone(), report);
        timeout(mock::PERIOD, run).await.ok()
    }

    pub fn assert_nothing_was_ahead(&self) {
        for (descriptor, came) in self.uploads.lock().unwrap().iter() {
            assert!(descriptor.profile.revision <= revision::at(*came));
            assert!(descriptor.published <= *came);
        }
    }

    /// The seconds of each revision that was uploaded.
    pub fn signed(&self) -> Vec<i64> {
        let uploads = self.uploads.lock().unwrap();
        let mut signed = Vec::from_iter(uploads.iter().map(|(it, _)| self.seconds(it)));
        signed.dedup();
        signed
    }

    pub fn agent_for(&self, description: Description) -> Agent {
        let world = self.clone();
        mock::bare_agent(&self.net, description, move |seat, path, body| {
            world.reply(seat, path, body)
        })
    }
}
