"""Searches every state of a small model of the launchers' votes (src/launcher/restart/roll.hpp).

A plan is safe if the newest attempt before it has lost a member to it, and if it knows of the
newest attempt that ran on all members. Any launcher may be slow or cut off at any time, so the
model has no network. All members accept a plan in one step, since one that only some have accepted
changes nothing but ballots. To lend its vote, a launcher leaves its plan too.

    model_of_votes.py NODES SPARES TWINS ATTEMPTS DEATHS [RULE]
"""

import functools
import itertools
import sys
from typing import NamedTuple

RULES = {
    "roll": "the product's",
    "members": "the same, where only members speak for the last attempt",
    "ranks": "any launchers of different node ranks, of which more remember than there are spares",
    "latest": "a majority of the voters that the latest known attempt chose, in one step",
    "hasty": "the old voters are dropped before all members have the new ones",
    "forgetful": "an inherited vote counts whatever its holders took part in",
    "generous": "a vote that is lent to one plan still counts for another",
    "hearsay": "of two nodes, an inherited vote counts on the mere news of its last attempt",
    "trusting": "a successor speaks for its attempt though the other node may cast its vote",
}


class Launcher(NamedTuple):
    rank: int
    vote: int
    roll: tuple = ((0, 0), ())  # Its version, and its electorates.
    accepted: int = 0  # The plan that it is in.
    history: int = 0  # The last plan that it started.
    started: int = 0  # The same, for all holders of its vote, or the last that it was lent to.
    before_loan: int = -1  # What `started` was until then.
    born: int = 0  # An heir is no member of the plans up to this one.
    ran: tuple = ()  # The last plan that an earlier holder started, and the roll's version then.
    has_proxy: bool = False  # That holder has left in good order, as one of two.
    proxy: int = -1  # The vote of the other of two members, which has done so.


def electorates(launchers, members):
    """Any choice of a launcher for each other rank, less any one if the number is even."""
    choices = {launchers[index].rank: [index] for index in members}
    for index, each in enumerate(launchers):
        if not any(launchers[member].rank == each.rank for member in members):
            choices.setdefault(each.rank, []).append(index)
    for choice in itertools.product(*choices.values()):
        votes = sorted(launchers[index].vote for index in choice)
        yield from itertools.combinations(votes, len(votes) - 1 + len(votes) % 2)


def newest_known(rule, members, lenders):
    """Or the attempt for which successors speak, as in list_successors."""
    if rule == "members":
        return max(each.history for each in members)
    present = (*members, *lenders)
    known = max(each.history for each in present)
    last = max(each.started for each in present)
    if last == known:
        return known
    version, _ = max(each.roll for each in present)
    heirs = [each for each in present
             if each.ran and each.ran[0] == last and each.ran[1] <= version]
    needs_all = rule != "trusting" and any(
        each.has_proxy and each.started == last for each in present)
    return last if len(heirs) >= (len(members) if needs_all else 1) else known


def news(rule, launchers, members, lenders):
    """As in lacks_witness, only a member's or a lender's word counts."""
    return max(newest_known(rule, members, lenders),
               *(each.history if rule == "hearsay" else 0 for each in launchers))


def has_enough(rule, launchers, members, lenders, spares):
    if rule == "ranks":
        return sum(bool(each.roll[1]) for each in members) > spares
    known = newest_known(rule, members, lenders)
    heard = news(rule, launchers, members, lenders) if rule == "hearsay" else known
    cast = {each.vote for each in (*members, *lenders)
            if each.started <= (heard if each.ran[:1] == (each.started,) else known)
            or rule == "forgetful"}
    cast.update(each.proxy for each in members if each.accepted == each.history == known)
    _, roll = max(each.roll for each in (*members, *lenders))
    return bool(roll) and all(2 * len(cast.intersection(voters)) > len(voters) for voters in roll)


def deaths_of(launchers, plans, index):
    """Its successor inherits the vote. As in list_proxies, so may the other of two members."""
    each = launchers[index]
    heir = Launcher(each.rank, each.vote, started=each.started, born=len(plans),
                    ran=(each.history, each.roll[0]) if each.history else each.ran,
                    has_proxy=each.has_proxy)
    after = (*launchers[:index], heir, *launchers[index + 1:])
    yield after
    members, _ = plans[each.history - 1]
    if len(members) == 2 and each.accepted == each.history > 0:
        others = [i for i in members if after[i].history == each.history]
        yield changed(changed(after, others, proxy=each.vote), [index], has_proxy=True)


@functools.lru_cache(1 << 16)
def least_loans(rule, launchers, members, spares):
    """Each smallest set of others whose votes would be enough for these members."""
    others = [index for index in range(len(launchers)) if index not in members]
    for size in range(len(others) + 1):
        loans = [lenders for lenders in itertools.combinations(others, size)
                 if has_enough(rule, launchers, [launchers[i] for i in members],
                               [launchers[i] for i in lenders], spares)]
        if loans:
            return loans
    return []


def changed(launchers, indices, **fields):
    return tuple(each._replace(**fields) if index in indices else each
                 for index, each in enumerate(launchers))


def amendments(rule, launchers, ballot, members):
    """One change of voters in each attempt."""
    (maker, change), roll = launchers[members[0]].roll
    if maker < ballot:
        for aim in electorates(launchers, members):
            yield (ballot, 1), (aim,) if rule == "latest" else (*(e for e in roll if e != aim), aim)
    elif maker == ballot and change == 1 and len(roll) > 1:
        if rule == "hasty" or all(
                launchers[index].accepted == launchers[index].history == ballot and
                launchers[index].roll[0] == (ballot, 1) for index in members):
            yield (ballot, 2), roll[-1:]


def has_heard(rule, state, members, lenders):
    """The judge. It goes by what has happened, and shares nothing with the rules."""
    launchers, plans, ran, _ = state
    if max(launchers[index].history for index in members) >= ran:
        return True
    if rule == "members":
        return False
    # A lender names the checkpoint to restore. A member's successor sends the job to its disk.
    return any(launchers[index].history >= ran for index in lenders) or any(
        index in earlier and ran <= ballot <= launchers[index].born
        for index in members + lenders for ballot, (earlier, _) in enumerate(plans, 1))


def successors(rule, state, nodes, spares, most_plans):
    launchers, plans, ran, deaths = state
    for ballot, (members, roll) in enumerate(plans, 1):
        running = [i for i in members if launchers[i].accepted == launchers[i].history == ballot]
        if len(running) == nodes and ran < ballot:
            yield launchers, plans, ballot, deaths
        for index in members:
            each = launchers[index]
            if each.accepted == ballot and each.history < ballot:
                yield (changed(launchers, [index], history=ballot, roll=max(each.roll, roll),
                               started=max(each.started, ballot), ran=(), has_proxy=False,
                               proxy=-1), plans, ran, deaths)
        if any(max(launchers[i].history, launchers[i].born) < ballot < launchers[i].accepted
               for i in members):
            for index, each in enumerate(launchers):
                if each.started == ballot and each.before_loan >= 0:
                    yield (changed(launchers, [index], started=max(each.before_loan, each.history),
                                   before_loan=-1), plans, ran, deaths)
        if members[0] not in running:
            continue
        kept = launchers[members[0]].roll
        for index, each in enumerate(launchers):
            if each.roll < kept:
                yield changed(launchers, [index], roll=kept), plans, ran, deaths
        for amended in amendments(rule, launchers, ballot, members):
            yield changed(launchers, members[:1], roll=amended), plans, ran, deaths
    for index in range(len(launchers) if deaths else 0):
        for after in deaths_of(launchers, plans, index):
            yield after, plans, ran, deaths - 1
    for members in itertools.combinations(range(len(launchers)), nodes):
        chosen = [launchers[index] for index in members]
        if len({each.rank for each in chosen}) < nodes:
            continue
        if not (loans := least_loans(rule, launchers, members, spares)):
            continue
        for (ballot, (others, _)), lenders in itertools.product(enumerate(plans, 1), loans):
            if all(launchers[i].accepted == ballot and i not in members + lenders for i in others):
                raise AssertionError(f"{members} run beside {others}")
        if any(not has_heard(rule, state, members, lenders) or
               news(rule, launchers, chosen, [launchers[i] for i in lenders]) < ran
               for lenders in loans):
            raise AssertionError(f"{members} have not heard of attempt {ran}")
        if len(plans) == most_plans:
            continue
        for first, lenders in itertools.product(range(nodes), loans):
            roll = max(launchers[index].roll for index in members + lenders)
            plan = members[first:] + members[:first], roll
            after = changed(launchers, members + lenders, accepted=len(plans) + 1)
            for index in lenders if rule != "generous" else ():
                after = changed(after, [index], started=len(plans) + 1,
                                before_loan=after[index].started)
            yield after, (*plans, plan), ran, deaths


def search(nodes, spares, twins, attempts, deaths, rule="roll"):
    """Begins once the first attempt runs. Returns the number of states, and of unsafe placements
    of the twins."""
    count = nodes + spares
    states = unsafe = 0
    for ranks in itertools.combinations_with_replacement(range(count), twins):
        founders = tuple(range(1 - count % 2, count))
        roll = (1, 2), (founders,)
        launchers = tuple(
            Launcher(rank, index, roll, *[int(index < nodes)] * 3) if index < count
            else Launcher(rank, index) for index, rank in enumerate((*range(count), *ranks)))
        pending = [(launchers, ((tuple(range(nodes)), roll),), 1, deaths)]
        seen = set(pending)
        try:
            while pending:
                for state in successors(rule, pending.pop(), nodes, spares, attempts):
                    if state not in seen:
                        seen.add(state)
                        pending.append(state)
        except AssertionError:
            unsafe += 1
        states += len(seen)
    return states, unsafe


def check():
    """The rule is safe, and the search finds fault with each of the others."""
    for size in ((2, 0, 1, 3, 1), (2, 1, 1, 2, 1), (2, 0, 2, 2, 1)):
        assert search(*size)[1] == 0, size
    for size in ((2, 0, 1, 3, 1), (2, 1, 1, 2, 1)):
        assert search(*size, "members")[1] == 0, size
    for rule in set(RULES) - {"roll", "members"}:
        size = (2, 0, 2, 2, 1) if rule in ("hearsay", "trusting") else (2, 0, 1, 3, 1)
        assert search(*size, rule)[1] > 0, rule


if __name__ == "__main__":
    if len(sys.argv) == 1:
        check()
    else:
        print("%d states, %d unsafe placements" % search(*map(int, sys.argv[1:6]), *sys.argv[6:]))
