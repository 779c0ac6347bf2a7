//! Catching up, finding out that it is lost, and giving way to another host of its seat.

use lanternway_format::{Committee, Digest, DocumentId, Epoch, Period, PublicKey, Seat, Trust};

use super::{Authority, messages::may_answer};
use crate::{
    Event, Loss, Message,
    catch_up::CatchUp,
    message::{Dated, Number, Past, Recall, Tenure},
    offence::{Offence, require},
    phase::{Displaced, Journal, Phase},
    uploads::Rate,
    witness,
};

/// How many pings may go unanswered before it stops voting.
const PINGS_IN_TOUCH: u32 = 3;

impl Authority {
    /// Whether any peer has been heard lately. If all have turned to another host of our seat, none can tell
    /// us so, and our vote would contradict that host's. It would be of no use without them anyway.
    pub(super) fn is_in_touch(&self) -> bool {
        let (cx, patience) = (&self.cx, PINGS_IN_TOUCH * self.cx.timing.ping);
        cx.enough_peers() == 0
            || self
                .heard
                .is_some_and(|at| cx.now.monotonic <= at + patience)
    }

    /// Whether a fallback may have a document that it hasn't shown. There is none before genesis.
    pub(super) fn awaits_fallbacks(&self) -> bool {
        !self.fallbacks_checked && self.round_at_start() > Period(0)
    }

    /// By its own clock. A pause of the machine counts as a later start, since it may have slept through documents.
    pub(super) fn round_at_start(&self) -> Period {
        let started = self.cx.now.wall - (self.cx.now.monotonic - self.started);
        self.cx.network().schedule().round_at(started)
    }

    pub(super) fn recover(&mut self) {
        if self.memory.regain_document(&self.cx) {
            self.begin_catch_up(self.phase.journal());
        }
        // A new member catches up only once it is seated. Until then the old committee goes on
        // stamping uploads, and it would miss those.
        let Some((seated, leaver)) = self.cx.seated() else {
            return self.fetch_ahead();
        };
        if self
            .phase
            .catch_up()
            .and_then(CatchUp::ahead_since)
            .is_some()
        {
            self.begin_catch_up(self.phase.journal());
        }
        if self.memory.is_unready_for(seated) {
            self.lose(Loss::NewSeat);
        }
        self.follow_order_to_found();
        self.hear_witnesses();
        self.register_while_lost();
        self.report_fresh_document();
        (self.memory).redate_loss(&self.cx, &mut self.effects, || self.clocks.latest(&self.cx));
        let is_joining = self.seating.learned().committee().epoch() < seated;
        let awaits_fallbacks = self.awaits_fallbacks();
        let (cx, effects) = (&self.cx, &mut self.effects);
        // No document is newer than the open round's.
        let has_newest = cx.newest_period() >= cx.network().schedule().round_at(cx.now.wall);
        let may_lack_document = !has_newest && awaits_fallbacks;
        let has_caught_up = |catch_up: &mut CatchUp| {
            catch_up.keep_to_undone(cx, self.uploads.undone());
            let knowledge = (self.uploads.held(), &self.witness);
            catch_up.tick(
                cx,
                effects,
                knowledge,
                &mut self.fetcher,
                (leaver, is_joining),
                may_lack_document,
            )
        };
        if let Some(ended) = self.phase.end_catch_up(has_caught_up) {
            effects.emit(Event::CaughtUp);
            self.uploads.handle_caught_up(cx, effects);
            self.going_on = ended.go_on();
        }
        // A founder is lost if a document that it doubts is true.
        let is_founder = self.memory.recall() == Recall::Blank;
        if (!is_founder || self.knows_parent())
            && let Some(first_round) = self.first_round
            && self.phase.settle()
        {
            (self.memory).settle(&self.cx, &mut self.effects, first_round, seated);
            // Its key may have changed while it was stopped.
            self.spread_tenure();
            self.answer_pings_again();
            self.spread_clearance(&self.cx.peers());
        }
        if self.phase.ready().is_ok() {
            self.go_on_asking();
        }
    }

    /// Ends the doubt of a reboot, once six peers have answered.
    fn go_on_asking(&mut self) {
        let (cx, effects, fetcher) = (&self.cx, &mut self.effects, &mut self.fetcher);
        let knowledge = (self.uploads.held(), &self.witness);
        // A round must have the links to itself.
        self.going_on.take_if(|it| {
            !cx.is_round_running() && it.tick(cx, effects, knowledge, fetcher, (None, false), false)
        });
        if self.going_on.is_none() {
            self.memory.end_doubt(cx, effects);
        }
    }

    /// A lost authority waits for its stamps, which no download needs. It is enough that its own clock or its peers'
    /// median is right.
    fn report_fresh_document(&mut self) {
        let cx = &self.cx;
        if let Some(catch_up) = self.phase.catch_up_mut()
            && let Some(now) = self.clocks.latest(cx)
            && let started = now - (cx.now.monotonic - self.started)
            && cx.newest_period() > cx.network().schedule().round_at(started)
        {
            catch_up.report_fresh_document(&mut self.effects);
        }
    }

    /// The committee to keep links to beside the newest, in place of the one that signs.
    ///
    /// A leaver stays in reach for one more document, so that it gets the one that unseats it. Its newcomer
    /// keeps it until it has caught up.
    pub(super) fn epoch_to_reach(&self, trust: &Trust, signing: Epoch) -> Epoch {
        let has_seat = |epoch| {
            (trust.committee_at(epoch)).is_some_and(|it| it.seat_of(&self.cx.identity).is_some())
        };
        let before = signing.previous();
        let is_taking_over =
            self.memory.recall() == Recall::New && has_seat(signing) && !has_seat(before);
        let has_just_begun = self.cx.documents().any(|it| it.body().epoch() == before);
        match is_taking_over || has_just_begun {
            true => before,
            false => signing,
        }
    }

    /// Takes what the answers to its catch-up say of each seat, its own among them.
    fn hear_witnesses(&mut self) {
        while let Some((from, past)) = (self.phase.catch_up_mut().or(self.going_on.as_mut()))
            .and_then(|it| it.next_past(&self.cx))
        {
            if self.cx.committee.seat_of(&from).is_some() {
                self.note_registrar(from, &past);
            }
            self.handle_voided(from, &past.voided);
            for tenure in past.tenures {
                // An earlier host may have stamped. It gave its number to six, and one of them is honest and answers us.
                if tenure.identity == self.cx.identity
                    && self.memory.is_preceded_by(tenure.number)
                    && tenure.is_signed(&self.cx)
                {
                    self.lose(match self.memory.recall() {
                        Recall::New => Loss::NewHost,
                        _ => Loss::OtherBoot,
                    });
                }
                // The peer may not know of a revocation yet.
                if tenure.is_current(&self.cx)
                    && let Err(offence) = self.take_tenure(tenure)
                {
                    self.effects.refuse(Some(from), offence);
                }
            }
            let vote =
                (past.vote).filter(|it| self.memory.has_forgotten(&self.phase, it.claim.period));
            if vote
                .and_then(|it| witness::period_of_own(&self.cx, it))
                .is_some()
            {
                self.lose(Loss::Forgotten);
            }
        }
    }

    pub(super) fn handle_tenure(&mut self, from: PublicKey, tenure: Tenure) -> Result<(), Offence> {
        // Each costs a sync, and a liar can sign any number of its own.
        let next = &mut self.peers.entry(from).or_default().next_tenure;
        let is_due = tenure.identity == self.cx.identity
            || tenure.identity == from && may_answer(&self.cx, next);
        match is_due && tenure.is_current(&self.cx) {
            true if tenure.identity == from && self.cx.committee.seat_of(&from).is_none() => {
                (self.witness).handle_early_tenure(&self.cx, &mut self.effects, tenure)
            }
            true => self.take_tenure(tenure),
            false => Ok(()),
        }
    }

    fn take_tenure(&mut self, tenure: Tenure) -> Result<(), Offence> {
        let cx = &self.cx;
        if tenure.identity != cx.identity {
            return self.witness.handle_tenure(cx, &mut self.effects, tenure);
        }
        if !self.memory.is_outranked_by(tenure.number) {
            return Ok(());
        }
        require(tenure.is_good(cx), Offence::Tenure(cx.identity))?;
        // A host that started later is the operator's choice. If we took the seat back, the two would
        // take turns for ever.
        if self.phase.ready().is_ok() && tenure.number.since() > self.clocks.started_at(&self.cx) {
            self.give_way(tenure);
        } else if (self.memory.number()).is_some_and(|own| own.has_origin_of(tenure.number)) {
            self.take_seat(Some(tenure.number), Loss::OtherBoot);
        } else {
            self.take_seat(Some(tenure.number), Loss::OtherHost);
        }
        Ok(())
    }

    fn give_way(&mut self, rival: Tenure) {
        // Six peers may not have its number yet, so they can't be relied on to tell our next run.
        self.take_seat(Some(rival.number), Loss::OtherHost);
        self.phase = Phase::Displaced(Displaced { rival });
        self.effects.emit(Event::Displaced);
    }

    /// Signs its number anew, since peers forget one whose key is revoked or has expired.
    pub(super) fn handle_new_key(&mut self) {
        if let Phase::Displaced(Displaced { rival }) = &self.phase
            && !rival.is_current(&self.cx)
        {
            self.take_seat(None, Loss::OtherHost);
        }
        self.sign_tenure();
        self.spread_tenure();
    }

    fn spread_tenure(&mut self) {
        if let Some(tenure) = self.tenure.filter(|_| self.phase.ready().is_ok()) {
            (self.effects).send_to(&self.cx.peers(), Message::Tenure(tenure));
        }
    }

    fn sign_tenure(&mut self) {
        self.tenure = (self.memory.number()).map(|number| Tenure::sign(&self.cx, number));
        if let Some(catch_up) = self.phase.catch_up_mut().or(self.going_on.as_mut()) {
            catch_up.register(self.tenure);
        }
    }

    /// Tells a peer our number, and the highest of its own seat.
    pub(super) fn tell_tenures(&mut self, peer: PublicKey) {
        let theirs = self.witness.tenure_of(&self.cx, &peer).copied();
        let ours = self.tenure.filter(|_| self.phase.ready().is_ok());
        for tenure in [ours, theirs].into_iter().flatten() {
            self.effects.send(peer, Message::Tenure(tenure));
        }
    }

    pub(super) fn lose(&mut self, loss: Loss) {
        match loss {
            Loss::Forgotten | Loss::OtherBoot => self.take_seat(None, loss),
            _ => self.begin_recovery(loss, self.phase.journal()),
        }
    }

    fn take_seat(&mut self, rival: Option<Number>, loss: Loss) {
        let draw = self.nonces.next();
        (self.memory).take_seat(&self.cx, &mut self.effects, rival, draw);
        self.first_round = None;
        self.clocks.give_up_journal();
        self.begin_recovery(loss, Journal::GivenUp);
    }

    fn begin_recovery(&mut self, loss: Loss, journal: Journal) {
        match loss {
            Loss::Voided if self.memory.has_own_stamps() => {
                self.memory.fall_behind(&mut self.effects, Recall::Lost);
            }
            _ => self.memory.lose(&self.cx, &mut self.effects, loss),
        }
        self.peers.values_mut().for_each(|peer| peer.named = None);
        self.begin_catch_up(journal);
    }

    pub(super) fn replace_catch_up(&mut self, mut catch_up: CatchUp, journal: Journal) {
        // The operator may have given the order before we knew that we were lost, or had a seat.
        if self.phase.catch_up().is_some_and(CatchUp::has_given_up) {
            catch_up.give_up_peers();
        }
        self.going_on = None;
        self.registrars.clear();
        self.phase = Phase::recovering(self.memory.recall(), catch_up, journal);
    }

    pub(super) fn begin_catch_up(&mut self, journal: Journal) {
        let nonce = self.nonces.next();
        let catch_up = CatchUp::of_seat(&self.cx, nonce, &self.memory, self.uploads.undone());
        self.replace_catch_up(catch_up, journal);
        self.sign_tenure();
        if let Some(number) = self.memory.number() {
            self.effects.emit(Event::Number(number));
        }
    }

    /// Tells a member what it must hold to have caught up with us.
    pub(super) fn handle_catch_up(
        &mut self,
        (from, seat): (PublicKey, Option<Seat>),
        nonce: u64,
        tenure: Option<Tenure>,
        is_lost: bool,
    ) -> Result<(), Offence> {
        let (cx, effects) = (&self.cx, &mut self.effects);
        let peer = self.peers.entry(from).or_default();
        let next = &mut peer.next_holdings;
        let Some(seat) = seat.filter(|_| *next <= cx.now.monotonic) else {
            return Ok(());
        };
        *next = cx.after(cx.timing.grace);
        if let Some(tenure) = tenure {
            require(tenure.identity == from, Offence::Tenure(tenure.identity))?;
            let known = self.witness.tenure_of(cx, &from).map(|it| it.number);
            self.witness.handle_tenure(cx, effects, tenure)?;
            if is_lost && known < Some(tenure.number) {
                self.memory.witnessed(cx, effects);
            }
        }
        if is_lost {
            self.memory.note_loss(cx, effects);
        }
        // A repeated question gets the same answer. A link drops that while the first is on its way, and the asker
        // needn't chase what we have stamped since. Only a lost authority's answer must be fresh.
        let question = (nonce, cx.newest_period());
        let uploads = match peer.named.take() {
            Some((nonce, newest, uploads)) if (nonce, newest) == question => uploads,
            _ => self.uploads.for_catch_up(cx, seat, is_lost),
        };
        if self.memory.recall() == Recall::Kept {
            peer.named = Some((nonce, cx.newest_period(), uploads.clone()));
        }
        // The peer asks each second until it has the answer, which can be megabytes. Copies would only
        // hold up the certificates, so none goes while this one may be on its way.
        let bytes = uploads.len() * size_of::<Digest>();
        *next = (*next).max(cx.after(Rate::of_a_connection(cx).time_for(bytes)));
        self.witness.note_votes(cx, self.round.vote_claims());
        let newcomer = self.uploads.undone().only_newcomer(cx, from);
        let mut tenures = self.witness.tenures(cx, &from, newcomer);
        tenures.extend(self.tenure.filter(|_| self.phase.ready().is_ok()));
        let past = Past {
            recall: self.memory.recall(),
            has_own_stamps: self.memory.lacks_only_other_holders(),
            number: self.memory.number(),
            tenures,
            vote: self.witness.vote_of(&from),
            voided: self.uploads.undone().tell(cx, self.seating.pending()),
        };
        let newest = cx.newest().map(|document| document.id());
        let answer = Message::Holdings {
            nonce,
            newest,
            uploads,
            past,
        };
        effects.send(from, answer);
        Ok(())
    }

    pub(super) fn handle_holdings(
        &mut self,
        from: PublicKey,
        (nonce, newest): (u64, Option<DocumentId>),
        uploads: Vec<Dated>,
        mut past: Past,
    ) -> Result<(), Offence> {
        self.correct_recall(from, &mut past);
        let count = past.tenures.len();
        // During a hand-over there is one member more, and our own seat may have two numbers, and a void newcomer.
        let has_undone = !past.voided.undone.is_empty();
        let has_own = (past.tenures.iter()).any(|it| it.identity == self.cx.identity);
        require(
            count <= Committee::MAX_MEMBERS + 1 + usize::from(has_own) + usize::from(has_undone),
            Offence::TooManyTenures(count),
        )?;
        // The question may have been that of another host, whose answers peers still send here.
        if self.phase.catch_up().is_none()
            && let Some(own) = (past.tenures.iter()).find(|it| it.identity == self.cx.identity)
        {
            self.handle_tenure(from, *own)?;
        }
        let Some(catch_up) = self.phase.catch_up_mut().or(self.going_on.as_mut()) else {
            return Ok(());
        };
        self.peers.entry(from).or_default().newest = newest;
        let newest = newest.map_or(Period(0), |id| id.period);
        catch_up.handle_holdings(
            &self.cx,
            self.uploads.held(),
            from,
            (nonce, newest),
            uploads,
            past,
        )
    }
}
